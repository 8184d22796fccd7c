"""A PEP 517 backend that needs only the standard library, so that pip installs the package without a package index."""

import base64
import hashlib
import tomllib
import zipfile
from pathlib import Path

PROJECT_DIRECTORY = Path(__file__).resolve().parent


def format_record_line(name: str, content: bytes) -> str:
    digest = base64.urlsafe_b64encode(hashlib.sha256(content).digest()).rstrip(b"=").decode()
    return f"{name},sha256={digest},{len(content)}\n"


def build_wheel(wheel_directory: str, config_settings: object = None, metadata_directory: str | None = None) -> str:
    """Writes the wheel into wheel_directory, and returns its file name."""
    project = tomllib.loads((PROJECT_DIRECTORY / "pyproject.toml").read_text())["project"]
    stem = f"{project['name']}-{project['version']}"
    contents_by_name = {
        path.relative_to(PROJECT_DIRECTORY).as_posix(): path.read_bytes()
        for path in sorted((PROJECT_DIRECTORY / project["name"]).iterdir())
        if path.suffix in (".py", ".typed")
    }
    contents_by_name[f"{stem}.dist-info/METADATA"] = (
        f"Metadata-Version: 2.1\nName: {project['name']}\nVersion: {project['version']}\n"
        f"Summary: {project['description']}\nRequires-Python: {project['requires-python']}\n"
    ).encode()
    contents_by_name[f"{stem}.dist-info/WHEEL"] = (
        b"Wheel-Version: 1.0\nGenerator: build_backend\nRoot-Is-Purelib: true\nTag: py3-none-any\n"
    )
    record_name = f"{stem}.dist-info/RECORD"
    record = "".join(format_record_line(name, content) for name, content in contents_by_name.items())
    contents_by_name[record_name] = f"{record}{record_name},,\n".encode()
    wheel_name = f"{stem}-py3-none-any.whl"
    with zipfile.ZipFile(Path(wheel_directory) / wheel_name, "w") as wheel:
        for name, content in contents_by_name.items():
            wheel.writestr(name, content)
    return wheel_name
