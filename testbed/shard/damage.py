"""What can befall a simulated disk's checkpoints. Each function strikes about half of the files."""


def _some(disk, rng):
    return [name for name in sorted(disk) if disk[name] and rng.random() < 0.5]


def truncate(disk, rng):
    for name in _some(disk, rng):
        del disk[name][rng.randrange(len(disk[name])) :]


def flip(disk, rng):
    for name in _some(disk, rng):
        disk[name][rng.randrange(len(disk[name]))] ^= 1 << rng.randrange(8)


def delete(disk, rng):
    for name in _some(disk, rng):
        del disk[name]


def misname(disk, rng):
    """Ranges get each other's files: the head, the body or both."""
    before, ranges = dict(disk), sorted({name.partition(".")[0] for name in _some(disk, rng)})
    for one, other in zip(ranges, ranges[1:] + ranges[:1], strict=True):
        for kind in rng.choice([["head"], ["body"], ["head", "body"]]):
            disk[f"{one}.{kind}"] = bytearray(before.get(f"{other}.{kind}", b""))


def fill(disk, rng):
    disk.room = int(sum(map(len, disk.values())) * rng.uniform(0.5, 1.2))


DAMAGE = {damage.__name__: damage for damage in (truncate, flip, delete, misname, fill)}
