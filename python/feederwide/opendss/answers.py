"""What the sandbox's child tells its parent.

A file may take over the child through a flaw in the engine, and a plain pickle can call any function. So an answer can be made
only of plain values, arrays of numbers, and the few classes that are named here.
"""

import pickle

import numpy as np

from .._errors import InputError, UnsupportedElement

ERRORS = (UnsupportedElement, InputError, ValueError, ArithmeticError, LookupError, OSError, RuntimeError)
RECORDS = ("case.Imported", "case.Snapshot", "customers.Customer", "elements.Element", "elements.Rating", "loads.LoadModel", "network.Branch", "network.Bus")


def array(kind, shape, content):
    """NumPy's own way of unpickling trusts what it is told of the layout. Without dimensions, this is a scalar."""
    return np.frombuffer(content, kind).reshape(shape).copy()[()]


ALLOWED = {f"{__package__}.{name}" for name in RECORDS} | {f"{one.__module__}.{one.__name__}" for one in (*ERRORS, complex, array)}


class Writer(pickle.Pickler):
    def reducer_override(self, value):
        if isinstance(value, np.ndarray | np.generic):
            return array, (value.dtype.str, value.shape, value.tobytes())
        if isinstance(value, Exception) and type(value) not in ERRORS:
            return next((kind for kind in ERRORS[2:] if isinstance(value, kind)), RuntimeError), (f"{type(value).__name__}: {value}",)
        return NotImplemented


class Reader(pickle.Unpickler):
    def find_class(self, module, name):
        if f"{module}.{name}" not in ALLOWED or "." in name:
            raise pickle.UnpicklingError(f"{module}.{name} is no part of an answer")
        return super().find_class(module, name)
