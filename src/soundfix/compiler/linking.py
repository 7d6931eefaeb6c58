"""Has LLVM optimise a tree of kernels once, as a whole.

Numba links into each function all that it calls, optimises the lot, and makes machine code of it. A kernel
at the bottom of a deep tree goes through that once for each of its direct and indirect callers, although only
the top one is ever run. Here a kernel keeps just its own code, until an entry point asks for the whole tree.
"""

import hashlib
from typing import Any

from llvmlite import binding, ir
from numba.core import codegen, compiler, itanium_mangler


class KernelCompiler(compiler.Compiler):  # type: ignore[misc]
    """Numba's usual pipeline, for a function that only compiled code calls."""

    def compile_extra(self, function: Any) -> Any:
        self.state.library = _KernelLibrary(self.state.targetctx.codegen(), function.__qualname__)
        self.state.targetctx.mangler = _short_symbol
        return super().compile_extra(function)


class WholeTreeCompiler(compiler.Compiler):  # type: ignore[misc]
    """Numba's usual pipeline, for an entry point that shares no machine code with any other.

    Otherwise a kernel's calls go to whichever entry point's copy of it was loaded first. LLVM can then assume
    nothing of a kernel, not even that it returns no error, and copies may round differently.
    """

    def compile_extra(self, function: Any) -> Any:
        self.state.library = _WholeTreeLibrary(self.state.targetctx.codegen(), function.__qualname__)
        self.state.library.enable_object_caching()
        return super().compile_extra(function)


class _WholeTreeLibrary(codegen.JITCodeLibrary):  # type: ignore[misc]
    def _optimize_final_module(self) -> None:
        for function in self._final_module.functions:
            if function.linkage == binding.Linkage.linkonce_odr:
                function.linkage = "internal"
        passes, builder = self._codegen._module_pass_manager(slp_vectorize=False, loop_vectorize=True)
        passes.run(self._final_module, builder)


def _short_symbol(name: str, argument_types: Any, *, abi_tags: Any = (), uid: int | None = None) -> str:
    """Numba's own symbols spell out every field of every argument, which takes up to 100 kB."""
    digest = hashlib.sha256(" ".join(map(str, (*argument_types, *abi_tags))).encode()).hexdigest()[:16]
    return str(itanium_mangler.mangle(name, (), abi_tags=[digest], uid=uid))


class _KernelLibrary(codegen.JITCodeLibrary):  # type: ignore[misc]
    _final_module: Any

    def add_ir_module(self, module: Any) -> None:
        # Nothing writes to a tuple that is passed by reference, so its fields need not be read twice.
        for function in module.functions:
            for argument in function.args:
                target = getattr(argument.type, "pointee", None)
                if argument.name.startswith("arg.") and isinstance(target, ir.LiteralStructType):
                    argument.add_attribute("noalias")
                    argument.attributes.dereferenceable = target.get_abi_size(self._codegen.target_data)
                    argument.attributes.align = target.get_abi_alignment(self._codegen.target_data)
        super().add_ir_module(module)

    def finalize(self) -> None:
        # Numba writes to the variable that holds a function's environment, so that alone is made to exist.
        variables = self._codegen._create_empty_module(self.name)
        for variable in self._final_module.global_variables:
            if variable.linkage == binding.Linkage.common:
                stub = ir.GlobalVariable(variables, ir.IntType(8).as_pointer(), variable.name)
                stub.linkage, stub.initializer = "common", ir.Constant(stub.value_type, None)
        self._own_module, self._final_module = self._final_module, binding.parse_assembly(str(variables))
        self._finalize_final_module()

    def _get_module_for_linking(self) -> Any:
        libraries = [self]
        for library in libraries:
            if isinstance(library, _KernelLibrary):
                libraries += [
                    new for new in dict.fromkeys(library._linking_libraries) if new not in libraries
                ]
        module = self._own_module.clone()
        # Numba's own functions come last, since the linker takes only those that have been called by then.
        for library in sorted(libraries[1:], key=lambda library: not isinstance(library, _KernelLibrary)):
            is_kernel = isinstance(library, _KernelLibrary)
            module.link_in(
                library._own_module if is_kernel else library._get_module_for_linking(), preserve=True
            )
        for function in module.functions:
            if not function.is_declaration and function.linkage == binding.Linkage.external:
                function.linkage = "linkonce_odr"
        return module
