"""What a seed may draw: how often each step comes, and how small the limits are."""

from dataclasses import replace
from typing import NamedTuple

from rbfoundry.controller.config import Limits, Timing

# Shorter waits and fewer ticks make a run cheaper. Some seeds use the defaults.
BRISK = Timing(
    tick=0.05,
    idle_tick=0.5,
    heartbeat=3,
    redial=0.5,
    ask_again=0.5,
    recovery=1,
    stall=1.5,
    overdue=3,
    drain=3,
    stale=8,
)
STEPS = {  # methods of Run, and plots
    "talk": 30,
    "lie": 36,
    "ambush": 6,
    "drown": 1,
    "forget": 2,
    "gush": 0.3,
    "restart": 7,
    "blackout": 1,
    "partition": 6,
    "slow_down": 4,
    "heal": 3,
    "stop_reading": 2,
    "copy_disk": 3,
    "lose_disk": 3,
    "kill": 2,
    "begin_epoch": 3,
    "roll": 8,
    "wait": 2,
    "outage": 1,
    "blip": 2,
    "absence": 0.7,
    "two_absences": 0.3,
    "rot": 1,
}
CHANGING_STEPS = {  # methods of ChangingRun
    "migrate": 14,
    "doze": 8,
    "oversleep": 4,
    "wake_up": 6,
    "turn": 5,
    "linger": 2,
    "renew": 1.5,
    "glide": 2,
    "join": 1,
    "get_ahead": 1,
}
WEIGHTS = STEPS | CHANGING_STEPS
SCHEMES = {"feign_gap": 20, "fill_twice": 20, "rewrite_history": 15, "outgrow": 10, "outlast_digests": 4}


class Theme(NamedTuple):
    """Some faults need several rare things at once, so some seeds keep to a few steps and tricks."""

    steps: tuple[str, ...] = tuple(STEPS)
    tricks: tuple[str, ...] = ()  # none: a random part of all
    histories: tuple[int, ...] = (1 << 30, 1 << 30, 40_000, 40_000, 3000)
    unequal: float = 0.15  # the chance that each member has limits of its own
    spare: float = 0.2  # the chance that the liars leave a place for another fault
    least_f: int = 0
    overlap: float = 4  # seconds
    unsigned: float = 0.1  # the chance that the first epoch has no signers, as after release 0.4.0


QUIET_TRICKS = "tip", "whisper", "finish", "equivocate", "change_mood", "fall_silent"
THEMES = {
    Theme(): 14,
    Theme(
        ("talk", "lie", "begin_epoch", "begin_epoch", "roll", "ambush", "restart", "wait"), QUIET_TRICKS
    ): 3,
    Theme(
        ("forget", "forget", "lose_disk", "copy_disk", "ambush", "kill"), QUIET_TRICKS, spare=1, least_f=2
    ): 1,
    Theme(("talk", "lie", "partition", "lose_disk"), ("spam", "fall_silent"), (3000, 8000, 40_000), 1): 2,
    Theme(
        ("absence", "absence", "two_absences", "blip", "stop_reading", "outage", "rot"),
        (),
        (3000, 12_000, 40_000),
        0.5,
        0.5,
    ): 1,
}
EPOCH_TRICKS = *QUIET_TRICKS, "haunt", "smuggle", "boast", "booby_trap", "hide_keys"
AMPLE = (1 << 30,)
CHANGING_THEMES = {
    Theme(("oversleep", "talk", "ambush"), EPOCH_TRICKS, spare=0.6, least_f=2): 1.5,
    Theme(("glide", "talk", "kill", "turn"), EPOCH_TRICKS, AMPLE, spare=0.6, overlap=30): 0.5,
    Theme((*WEIGHTS, "begin_epoch"), spare=0.4): 3,
    Theme(
        ("talk", "lie", "ambush", "ambush", "kill", "partition", *CHANGING_STEPS),
        EPOCH_TRICKS,
        AMPLE,
        spare=0.4,
    ): 4,
    Theme(
        ("talk", "ambush", "doze", "kill", "heal", "roll", *["begin_epoch"] * 5),
        EPOCH_TRICKS,
        AMPLE,
        spare=0.6,
    ): 2,
    Theme(
        ("absence", "absence", "talk", "migrate", "doze", "wake_up"),
        EPOCH_TRICKS,
        (3000, 12_000, 40_000),
        0.5,
        0.5,
    ): 1,
}


def draw_limits(rng, timing, theme):
    history = rng.choice(theme.histories)
    limits = Limits(history_bytes=history, overlap_seconds=theme.overlap, timing=timing)
    kind = rng.random()
    if kind < 0.4:
        slots, room, window = rng.choice((1, 2, 4, 6)), rng.choice((1, 3000)), rng.choice((2, 64))
        return replace(limits, slots=slots, vote_bytes=room, payload_bytes=room, window=window)
    return replace(limits, slots=32, vote_bytes=16_000, payload_bytes=16_000) if kind < 0.85 else limits
