"""Certificates, keys and bundles for tests. Equal calls give equal bytes, and no change is refused as unsafe.

operator = Operator()
bundle = unproven(source("bracha"), 4, ["byzantine:1"])
first = operator.certify("abcd", ["byzantine:1"], bundle)
second = operator.certify("abce", ["byzantine:1"], bundle)
chain, group, keys = operator.chain, operator.group, operator.keys("a")
"""

import hashlib
from collections import Counter
from math import comb

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from rbfoundry.controller.bundle import Bundle, OriginPlan, Proof
from rbfoundry.controller.certificates.certificate import (
    DEFAULT_SHARE,
    GENERATION,
    GROUP_ID_BYTES,
    Certificate,
    Chain,
    Entry,
)
from rbfoundry.controller.certificates.layout import Layout
from rbfoundry.controller.group import Group
from rbfoundry.controller.keys import Keys, public_key
from rbfoundry.core.network import Link


def unproven(source, n, faults=(), origins=()):
    """A bundle that claims its proofs. `origins` has a pair of ranks and text for each plan of its own."""
    proofs = tuple(Proof(fault, "0" * 64, 0, None) for fault in faults)
    return Bundle(source, n, proofs, tuple(OriginPlan(tuple(ranks), text) for ranks, text in origins))


def _with_placements(n, placements):
    """The fields for a full mesh, on which these placements and their parts may fail."""
    domains, faults = {}, ["crash:0"]
    for number, (liars, crashers, uniform, *_) in enumerate(placements):
        units = {kind: unit for kind, unit in (("byzantine", liars), ("crash", crashers)) if unit}
        domains |= {f"{kind}{number}": (unit,) for kind, unit in units.items()}
        faults.append(",".join([f"{kind}:1@{kind}{number}" for kind in units] + ["uniform"] * uniform))
    layout = Layout({"here": (1 << n) - 1}, domains, (Link(1, 1),) * comb(n, 2))
    return {"faults": tuple(faults), "layout": layout}


class Operator:
    """Signs one group's certificates, each after the last. `chain` is None until the first."""

    def __init__(self, seed=0, name="group", share=DEFAULT_SHARE):
        self._seed, self._name, self._share = seed, name, share
        self._replaced = Counter()
        self.key = Ed25519PrivateKey.from_private_bytes(self._bytes("operator"))
        self.chain = None

    def _bytes(self, *what):
        return hashlib.sha256(repr((self._seed, self._name, what)).encode()).digest()

    def keys(self, member):
        """The key that the member has now, or will have when it joins."""
        return Keys(member=member, secret=self._bytes("member", member, self._replaced[member]))

    def replace_key(self, member):
        """Takes effect in the next certificate. A name that has left needs it before it can come back."""
        self._replaced[member] += 1
        return self.keys(member)

    def certify(self, names, faults=(), bundle=None, *, addresses=None, prefixes=None, close=False, **fields):
        """`close` closes the epochs before the last certificate.

        `fields` are `Certificate`'s own, or a `network` or a list of `placements` from which they follow.
        """
        if placements := fields.pop("placements", None):
            fields |= _with_placements(len(names), placements)
        if network := fields.pop("network", None):
            fields["layout"] = Layout.of(network, faults, names)
        last = self.chain and self.chain.latest
        members = tuple(
            Entry(
                name,
                self.keys(name).public,
                (addresses or {}).get(name, f"{name}.invalid:7600"),
                (prefixes or {}).get(name),
            )
            for name in names
        )
        usual = {
            "group": self._bytes("group")[:GROUP_ID_BYTES],
            "name": self._name,
            "number": last.number + 1 if last else 1,
            "previous": last.digest if last else b"",
            "operator": public_key(self.key),
            "members": members,
            "faults": tuple(faults),
            "bundle": bundle and bundle.digest,
            "share": self._share,
            "generation": GENERATION,
            "closed_before": 0 if not last else last.number if close else last.closed_before,
        }
        certificate = Certificate(**usual | fields).signed(self.key)
        self.chain = self.chain.extended([certificate]) if last else Chain([certificate])
        return certificate

    @property
    def group(self):
        return Group.of(self.chain)
