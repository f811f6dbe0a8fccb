"""What a verified verdict proves, and what it takes for granted, in words for a design review."""

from rbfoundry.core.adversary import Adversary, Faults
from rbfoundry.core.caveats import RELIES_ON_SIGNATURES, assumption_of
from rbfoundry.core.model import Model
from rbfoundry.core.protocol import Protocol
from rbfoundry.explain.facts import facts
from rbfoundry.explain.words import counted, faults_in_words

ASSUMED_OF_A_FLEET = (
    "The inventory and its network files are true, and ask for the faults that matter.",
    "No group suffers more faults than it asks for. What each proof assumes is listed with it.",
    "Only the operator has the signing key and the rollout's folder, and each controller's key is secret.",
    "Ed25519 signatures and SHA-256 digests cannot be forged.",
    "The two checkers are not both wrong about the same protocol.",
)
NOT_PROVED_OF_A_FLEET = (
    "That the controllers run these files. The dossier shows what was signed for them.",
    "The controller's program, which adds ordering, storage, restarts and changes of the group. "
    "It is tested, and a proof covers one broadcast of the protocol alone.",
    "Any time limit on a real network. A plan's delay is worked out from the figures in its network file.",
    "Anything about the devices and their links. A live run is a test on the foundry's machines.",
    "The requests, the live runs and the log. They are the signer's word, and no check repeats them.",
    "Anything after the dossier was written, such as a later epoch or a proof that is withdrawn.",
)
_ALL_ARRIVE = "A message between two healthy controllers arrives in the end."


def review(protocol: Protocol, model: Faults) -> dict[str, list[str]]:
    """All that goes with a pass, by heading."""
    if isinstance(model, Adversary):
        return review_plan(model, protocol.signed)
    return {
        "What is proven": proven(model),
        "What is assumed": assumed(model, signed=protocol.signed),
        "Easy to miss": facts(protocol, [model]),
    }


def review_plan(adversary: Adversary, signed: bool) -> dict[str, list[str]]:
    """The same for a plan on a network."""
    crashing = [placement for placement in adversary.placements if placement.crashers]
    counted = [adversary.placement(liars, crashers, cut) for liars, crashers, _, cut in crashing]
    extent = (
        f"For one broadcast from the plan's origin, in each of the {len(adversary.placements):,} placements "
        f"of {adversary.fault} and in whatever order messages arrive:"
    )
    limit = "No more controllers or links fail than these faults allow. Beyond that, nothing is promised."
    links = f"{assumption_of(adversary)} A message on a link that is up arrives in the end."
    return {
        "What is proven": [
            extent,
            *_properties(bool(counted) and all(each and each.uniform for each in counted)),
        ],
        "What is assumed": [limit, *_always_assumed(adversary.liar_sets != (0,), signed, links)],
    }


def proven(model: Model) -> list[str]:
    return [
        f"For one broadcast among exactly {counted(model.n, 'controller')} with {faults_in_words(model)}, "
        "whichever controllers fail (the origin too) and in whatever order messages arrive:",
        *_properties(model.uniform and model.crashes > 0),
    ]


def _properties(counts_crashers: bool) -> list[str]:
    who = "healthy or crashing" if counts_crashers else "healthy"
    return [
        "Validity: if the origin is healthy, every healthy controller delivers its message.",
        f"Integrity: unless the origin lies, no {who} controller delivers anything but the origin's message.",
        f"Consistency: no two {who} controllers deliver different messages, and none delivers twice.",
        f"Totality: if one {who} controller delivers, every healthy controller does.",
    ]


def assumed(*models: Model, signed: bool = False) -> list[str]:
    limit = ", or ".join(dict.fromkeys(faults_in_words(model) for model in models))
    mixture = " A mixture of these is not covered." if len(models) > 1 else ""
    return [
        f"The group has exactly {counted(models[0].n, 'controller')} and suffers {limit}.{mixture} "
        "Beyond that, nothing is promised.",
        *_always_assumed(any(model.liars for model in models), signed),
    ]


def _always_assumed(has_liars: bool, signed: bool, links: str = _ALL_ARRIVE) -> list[str]:
    return [
        *([] if has_liars else ["No controller lies: one that does can break it."]),
        f"{links} No time limit is proven.",
        "Links are authenticated: a controller knows who sent each message.",
        *[RELIES_ON_SIGNATURES] * signed,
        "Healthy controllers follow the rules exactly. One that restarts and forgets counts as faulty.",
        "The proof says nothing about the order of different broadcasts, "
        "or whether a message's content is true.",
    ]
