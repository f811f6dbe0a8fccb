"""Builds the native modules. Everything else about the package is in pyproject.toml."""

from pathlib import Path

from setuptools import setup

setup(
    cffi_modules=[f"{path}:ffibuilder" for path in sorted(Path("src").glob("rbfoundry/**/native/build.py"))]
)
