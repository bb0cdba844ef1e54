"""At the end of a run on several machines, each uploads its folder to one of them, which merges them.

A machine whose part of the run fails tells the others, or they would take it for one that has lost power.
"""

import asyncio
import shutil
import sys
import tarfile
import tempfile
import time
from collections.abc import AsyncIterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import IO

import aiohttp

from skerry.model.errors import RunFailed
from skerry_testbed.cluster import event_log
from skerry_testbed.cluster.history_merge import gather
from skerry_testbed.history import files, integrity
from skerry_testbed.history.packed_views import pack_folder
from skerry_testbed.machine.addresses import Port, folder_of
from skerry_testbed.machine.run_context import RunContext

_SILENCE_S = 120.0
_TELL_S = 10.0
_REASON_CHARACTERS = 2000


class HistoryUpload:
    def __init__(self, run_context: RunContext) -> None:
        self._run_context = run_context
        self._received: set[int] = set()
        self._heard_at = 0.0

    async def gather_at(self, gatherer: int, present: Sequence[int]) -> bool:
        """True if the whole history is now on this machine."""
        machines = self._run_context.machines
        await asyncio.to_thread(pack_folder, self._run_context.folder / files.FOLDER)
        await asyncio.to_thread(integrity.seal, self._run_context.folder)
        if machines.count == 1:
            return True
        if gatherer != machines.place:
            await self._send(gatherer, present)
            print(f"machine {gatherer} has this machine's history, and writes the report", file=sys.stderr)
            return False
        self._received.add(machines.place)
        self._heard_at = time.monotonic()
        while set(present) - self._received and time.monotonic() - self._heard_at < _SILENCE_S:
            await asyncio.sleep(0.1)
        if missing := sorted(set(range(machines.count)) - self._received):
            print(f"no history came from machine {missing}: its nodes' views are not judged", file=sys.stderr)
        out = self._run_context.out
        gather(out, [folder_of(out, machine) for machine in sorted(self._received)])
        return True

    async def receive(self, machine: int, chunks: AsyncIterator[bytes]) -> None:
        with tempfile.TemporaryFile(dir=self._run_context.folder) as archive:
            async for chunk in chunks:
                archive.write(chunk)
                self._heard_at = time.monotonic()
            await asyncio.to_thread(_unpack, archive, folder_of(self._run_context.out, machine))
        self._received.add(machine)

    async def report_failure(self, reason: str) -> None:
        """It is noted in every machine's history, since any of them may come to judge the run."""
        machines = self._run_context.machines
        with suppress(OSError):
            self.note_failure(machines.place, reason)
        async with self._session(aiohttp.ClientTimeout(total=_TELL_S)) as session:
            urls = (self._url(peer, "failures") for peer in machines.peers)
            data = reason[-_REASON_CHARACTERS:].encode(errors="replace")
            await asyncio.gather(*(session.put(url, data=data) for url in urls), return_exceptions=True)

    def note_failure(self, machine: int, reason: str) -> None:
        integrity.note_failure(self._run_context.folder, f"machine-{machine}", reason)

    def _session(self, timeout: aiohttp.ClientTimeout) -> aiohttp.ClientSession:
        headers = {"Authorization": f"Bearer {self._run_context.machines.token}"}
        return aiohttp.ClientSession(timeout=timeout, headers=headers, raise_for_status=True)

    def _url(self, peer: int, kind: str) -> str:
        machines = self._run_context.machines
        host, port = machines.address(peer, Port.CONTROL)
        return f"http://{host}:{port}/v1/{kind}/{machines.place}"

    async def _send(self, gatherer: int, present: Sequence[int]) -> None:
        machines, folder = self._run_context.machines, self._run_context.folder
        # Every machine has a copy of every stream. A stream's author has the longest, and hands it in itself.
        others = set(present) - {machines.place}
        copies = (folder / event_log.FOLDER).glob("*.stream")
        streams = [path for path in copies if event_log.author(int(path.stem, 16)) not in others]
        with tempfile.TemporaryFile(dir=folder) as archive:
            with tarfile.open(fileobj=archive, mode="w:gz", compresslevel=1) as tar:
                for path in (folder / files.FOLDER, folder / "run-id", *streams):
                    tar.add(path, path.relative_to(folder))
            archive.seek(0)
            timeout = aiohttp.ClientTimeout(sock_connect=_SILENCE_S, sock_read=10 * _SILENCE_S)
            try:
                async with self._session(timeout) as session:
                    await session.put(self._url(gatherer, "histories"), data=archive)
            except (aiohttp.ClientError, TimeoutError) as error:
                raise RunFailed(
                    f"can't hand the history to machine {gatherer} ({error}): "
                    f"copy {folder} beside the others, and use `skerry gather`"
                ) from None


def _unpack(archive: IO[bytes], folder: Path) -> None:
    archive.seek(0)
    for part in (files.FOLDER, event_log.FOLDER):
        shutil.rmtree(folder / part, ignore_errors=True)
    with tarfile.open(fileobj=archive, mode="r|gz") as tar:
        # By hand, so that nothing but plain files comes out, and only inside the folder.
        for member in tar:
            path = (folder / member.name).resolve()
            is_inside = path.is_relative_to(folder.resolve())
            if member.isfile() and is_inside and (data := tar.extractfile(member)):
                path.parent.mkdir(parents=True, exist_ok=True)
                with path.open("wb") as file:
                    shutil.copyfileobj(data, file, 1 << 20)
