"""Let SGLang start without its compiled kernel package, sgl_kernel, which needs a GPU.

SGLang imports kernels unconditionally, but with the options in start.sh it runs its PyTorch code instead.
Every module of the package therefore resolves to a placeholder whose functions fail when called.
"""

import sys
from importlib.util import spec_from_loader
from unittest.mock import Mock

PACKAGE = "sgl_kernel"
# SGLang replaces this module with Python code if importing it fails.
OPTIONAL_MODULE = f"{PACKAGE}.scalar_type"


class PlaceholderImporter:
    @classmethod
    def find_spec(cls, module_name, *_):
        is_replaced = module_name.partition(".")[0] == PACKAGE and module_name != OPTIONAL_MODULE
        return spec_from_loader(module_name, cls, is_package=True) if is_replaced else None

    @staticmethod
    def create_module(_):
        return None

    @staticmethod
    def exec_module(module):
        def get_placeholder(name):
            if name.startswith("__"):
                raise AttributeError(name)
            return Mock(side_effect=RuntimeError(f"{module.__name__}.{name} needs a GPU"))

        module.__getattr__ = get_placeholder


sys.meta_path.append(PlaceholderImporter)
