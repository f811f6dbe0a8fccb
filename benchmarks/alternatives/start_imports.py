"""Ways to load what a process needs that were not taken, timed alternately from process start to exit.

    .venv/bin/pip install aiohttp uvicorn; .venv/bin/python benchmarks/alternatives/start_imports.py

A bundle is one file with the bytecode of every module, which saves finding and opening each.
"""

import importlib.util
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

RUNS = 31
COMMAND = "import rbfoundry.cli.commands.search, rbfoundry.client, rbfoundry.explain.answers"
WORKER = "from rbfoundry.launch.roles import preload_worker; preload_worker(lasting=False)"
COORDINATOR = "import rbfoundry.launch.supervisor, rbfoundry.coordinator.service"
PACK = """
import marshal
packed = {}
for name, module in list(sys.modules.items()):
    spec = getattr(module, "__spec__", None)
    if spec and spec.name == name and spec.cached and os.path.exists(spec.cached):
        code = open(spec.cached, "rb").read()[16:]
        packed[name] = spec.origin, spec.submodule_search_locations, os.stat(spec.origin).st_mtime_ns, code
with open("bundle", "wb") as file:
    marshal.dump(packed, file)
"""
UNPACK = """
import marshal
from _frozen_importlib import ModuleSpec
packed = marshal.loads(open("bundle", "rb").read())
class Bundle:
    def find_spec(name, path, target=None):
        if (entry := packed.get(name)) and os.stat(entry[0]).st_mtime_ns == entry[2]:
            spec = ModuleSpec(name, Bundle, origin=entry[0])
            spec.submodule_search_locations = entry[1]
            return spec
    def create_module(spec):
        return None
    def exec_module(module):
        module.__file__, _, _, code = packed[module.__name__]
        exec(marshal.loads(code), module.__dict__)
sys.meta_path.insert(0, Bundle)
"""
DESIGNS = {
    "a command": COMMAND,
    "a command, from a bundle": UNPACK + COMMAND,
    "a worker": WORKER,
    "a worker, from a bundle": UNPACK + WORKER,
    "a worker, with less of numpy": Path(__file__).with_name("start_numpy.py").read_text() + WORKER,
    "a coordinator": f"{COORDINATOR}, rbfoundry.web.server",
}
for server, modules in {"uvicorn": "uvicorn.protocols.http.httptools_impl", "aiohttp": "aiohttp.web"}.items():
    if importlib.util.find_spec(server):
        DESIGNS[f"a coordinator, with {server}"] = f"{COORDINATOR}, {modules}"


def run(code: str, folder: Path) -> float:
    setting = "import gc, os, sys; gc.disable(); os.environ.update(OMP_NUM_THREADS='1', SSL_CERT_FILE='')"
    started = time.perf_counter()
    subprocess.run([sys.executable, "-c", f"{setting}\n{code}\nos._exit(0)"], cwd=folder, check=True)
    return 1000 * (time.perf_counter() - started)


def main() -> None:
    taken: dict[str, list[float]] = {name: [] for name in DESIGNS}
    with tempfile.TemporaryDirectory() as root:
        folders = {name: Path(tempfile.mkdtemp(dir=root)) for name in DESIGNS}
        for name, code in DESIGNS.items():
            if code.startswith(UNPACK):
                run(code.removeprefix(UNPACK) + PACK, folders[name])
        for _ in range(RUNS):
            for name, code in DESIGNS.items():
                taken[name].append(run(code, folders[name]))
    for name, times in taken.items():
        print(f"{name:30} best {min(times):.0f}, median {statistics.median(times):.0f} ms")


if __name__ == "__main__":
    main()
