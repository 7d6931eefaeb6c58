"""Bad input, as opposed to a broken invariant, which is an AssertionError."""


class InputError(ValueError):
    """Outside input was refused. The message names the cause, and is fit to show to its sender."""


class DeviceError(InputError):
    """What one known array has sent is wrong."""

    def __init__(self, array: str, cause: str) -> None:
        super().__init__(cause)
        self.array = array
