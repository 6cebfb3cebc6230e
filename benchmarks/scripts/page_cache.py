"""Evicts the chunk servers' files from the page cache, so that their reads are cold. Needs root and Linux 5.10."""

import ctypes
import os
from contextlib import suppress
from pathlib import Path

# The number is the same on every architecture.
PROCESS_MADVISE_SYSCALL = 440
MADV_PAGEOUT = 21
LIBC = ctypes.CDLL(None, use_errno=True)


def evict_mapped_pages(pid: int, directory: Path) -> None:
    """POSIX_FADV_DONTNEED skips the pages that a process has read through a mapping, as a chunk server does for cached bytes."""
    with suppress(ProcessLookupError, FileNotFoundError), open(os.pidfd_open(pid)) as process:
        for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
            if f" {directory}/" in line:
                start, end = (int(address, 16) for address in line.split()[0].split("-"))
                io_vector = (ctypes.c_size_t * 2)(start, end - start)
                LIBC.syscall(PROCESS_MADVISE_SYSCALL, process.fileno(), io_vector, ctypes.c_size_t(1), MADV_PAGEOUT, 0)


def evict_files(directory: Path, server_pids: list[int]) -> None:
    for pid in server_pids:
        evict_mapped_pages(pid, directory)
    for parent, _, names in os.walk(directory):
        for name in names:
            with suppress(FileNotFoundError), open(Path(parent, name), "rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
