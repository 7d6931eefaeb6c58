"""The requests that every cell answers, the root too."""

import asyncio

import numpy as np

from soundfix.cluster.errors import Unavailable
from soundfix.cluster.service import Service
from soundfix.cluster.serving.calls import Call
from soundfix.model.noise import Noise
from soundfix.site.seeding import seed_for
from soundfix.store.archive import Archive
from soundfix.store.cells import CellSpec, Member
from soundfix.store.epochs import pack_calibration


class PutSetting(Call[None]):
    """Replace one of a cell's own settings. It goes to one replica at a time."""

    patience_s = Call.timeout_s
    key: str
    value: bytes | None


class GetSetting(Call[bytes | None]):
    """Read one of a cell's own settings, afresh."""

    key: str


class GetSeed(Call[tuple[list[str], list[str], bytes]]):
    """The arrays, the kinds and the packed calibration that a new cell starts from."""

    patience_s, timeout_s = 10.0, 60.0
    cell: int
    epoch: int
    arrays: list[str]


class ListCells(Call[list[CellSpec]]):
    """To a node: the cells that it knows of."""


class ListMembers(Call[list[Member]]):
    """To a replica of a cell: the members that it was started with."""

    timeout_s = 1.0


class OpenPorts(Call[Member]):
    """To a node: set ports aside for a new replica."""


def _num_kinds(noise: Noise) -> int:
    """The roster may have grown since the epoch, and every replica must get the same seed."""
    laws = np.array([noise.onset_sigma_s, noise.half_range_m, noise.kind_share])
    return 1 + int(np.flatnonzero((laws != laws[:, -1:]).any(axis=0)).max(initial=0))


def answer_for_cell(service: Service) -> None:
    """Have a service answer them."""
    replica = service.replica

    async def put_setting(request: PutSetting) -> None:
        await service.put_setting(request.key, request.value)

    async def get_setting(request: GetSetting) -> bytes | None:
        await replica.barrier()
        return replica.ledger.setting(request.key).value

    async def get_seed(request: GetSeed) -> tuple[list[str], list[str], bytes]:
        await replica.archiver.flush()
        if request.epoch > replica.archiver.stored.stored_epoch:
            raise Unavailable("the replica is behind")
        whole = await replica.archiver.read(Archive.calibration, request.epoch, slow=True)
        names = service.roster.arrays.names
        names, seed = await asyncio.to_thread(seed_for, whole, names, request.arrays, request.cell)
        kinds = service.roster.kinds.names[: _num_kinds(seed.noise)]
        return names, kinds, await asyncio.to_thread(pack_calibration, seed, None)

    service.calls.add(PutSetting, put_setting)
    service.calls.add(GetSetting, get_setting)
    service.calls.add(GetSeed, get_seed)
