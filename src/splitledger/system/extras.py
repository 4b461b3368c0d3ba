"""Which role needs which large packages, and what to tell a user who lacks one.

A ledger member needs none of them. Each other role has an extra of its name in pyproject.toml.
A node looks for its packages before it starts, since it may import them much later, or in a child.
"""

from importlib.util import find_spec

from splitledger.errors import BadInputError

_TRUNK = ("torch", "safetensors")
_OPERATOR = (*_TRUNK, "matplotlib")
_HOSPITAL = (*_OPERATOR, "bs4", "PIL", "pydicom")
_ONNX = (*_HOSPITAL, "onnx", "onnxscript")
# The modules that each extra brings, from the smallest extra to the largest.
MODULES = {"trunk": _TRUNK, "operator": _OPERATOR, "hospital": _HOSPITAL, "onnx": _ONNX}


def require(role: str) -> None:
    """It imports nothing."""
    if missing := [module for module in MODULES.get(role, ()) if not find_spec(module)]:
        raise _lacking(missing, role)


def explained(error: ModuleNotFoundError) -> Exception:
    """A `BadInputError` if an extra has the module, and otherwise the same error."""
    for extra, modules in MODULES.items():
        if error.name in modules:
            return _lacking([error.name], extra)
    return error


def _lacking(modules: list[str], extra: str) -> BadInputError:
    return BadInputError(
        f"This command needs {', '.join(modules)}, which this installation lacks. "
        f"Run `pip install 'splitledger[{extra}]'`."
    )
