# A retraction moved an incident back to the section of its old ties

An independent test of the tokens (by a model) found it, in the unreleased fix of [section tokens](section-token-sees-other-sections.md).

**Cause.** A retracted incident was judged by its last line as published. If new ties had moved it to another section
meanwhile, its retraction gave it, and its rangers' notes, back to the first section.

**Fix.** That line is restated by the epoch in force, as every other look-up is. The test is in
`tests/web/test_section_tokens.py`.
