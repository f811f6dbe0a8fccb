"""Makes a cluster's keys and certificates. Knows nothing of files, or of what the roles mean."""

import datetime
import ipaddress
import os
from collections.abc import Iterator, Mapping, Sequence

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from rbfoundry.core.errors import InputError


def issue(
    hosts_by_role: Mapping[str, Sequence[str]], valid_from: datetime.datetime, valid_until: datetime.datetime
) -> Iterator[tuple[str, bytes]]:
    """Yield the certificate of a new "authority", and then each role's key and certificate, in PEM."""
    authority_key = ec.generate_private_key(ec.SECP256R1())
    authority_name = f"rbfoundry authority {os.urandom(4).hex()}"

    def named(common_name: str) -> x509.Name:
        return x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, common_name)])

    def host_name(host: str) -> x509.GeneralName:
        try:
            return x509.IPAddress(ipaddress.ip_address(host))
        except ValueError:
            if not host.isascii():
                raise InputError(f"host {host!r}: expected an IP address or an ASCII host name") from None
            return x509.DNSName(host)

    def sign(name: str, key: ec.EllipticCurvePrivateKey, *extensions: x509.ExtensionType) -> bytes:
        builder = (
            x509.CertificateBuilder()
            .subject_name(named(name))
            .issuer_name(named(authority_name))
            .public_key(key.public_key())
            .serial_number(x509.random_serial_number())
            .not_valid_before(valid_from)
            .not_valid_after(valid_until)
            .add_extension(x509.BasicConstraints(ca=key is authority_key, path_length=None), critical=True)
        )
        for extension in extensions:
            builder = builder.add_extension(extension, critical=False)
        return builder.sign(authority_key, hashes.SHA256()).public_bytes(Encoding.PEM)

    signs_certificates = x509.KeyUsage(False, False, False, False, False, True, False, False, False)
    key_id = x509.SubjectKeyIdentifier.from_public_key(authority_key.public_key())
    yield "authority", sign(authority_name, authority_key, signs_certificates, key_id)
    for role, hosts in hosts_by_role.items():
        extensions: list[x509.ExtensionType] = [
            x509.AuthorityKeyIdentifier.from_issuer_subject_key_identifier(key_id)
        ]
        if hosts:
            extensions.append(x509.SubjectAlternativeName([host_name(host) for host in hosts]))
        key = ec.generate_private_key(ec.SECP256R1())
        secret = key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
        yield role, secret + sign(str(role), key, *extensions)
