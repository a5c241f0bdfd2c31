//! Certificates and keys, for both sides of the API. Each refusal names its cause.

mod authorities;
mod extensions;
mod pem;
mod revocations;
mod signed;

use std::path::Path;
use std::sync::Arc;

use hawser::config::{ApiClient, ApiEntry, ConfigError};
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::CryptoProvider;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{NoServerSessionStorage, ParsedCertificate, WebPkiClientVerifier};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{AlertDescription, CertificateError, ClientConfig, RootCertStore, ServerConfig};

use self::authorities::{Authorities, roots};
use self::pem::{certificates, read, sections};

/// What a service shows its clients, and whom it lets in.
pub(super) struct Credentials {
    pub(super) config: Arc<ServerConfig>,
    authorities: Authorities,
    clients: Vec<ApiClient>,
    certificate: CertificateDer<'static>,
}

/// The certificate that a command shows to other hosts, and the authorities that it believes.
#[derive(Clone, Debug)]
pub struct Identity(pub(super) Arc<ClientConfig>);

impl Credentials {
    pub fn load(api: &ApiEntry) -> Result<Self, ConfigError> {
        let of = |key: &'static str| move |message: String| ConfigError::new(key, message);
        let chain = certificates(&api.certificate).map_err(of("api.certificate"))?;
        let own = with_key(chain, &api.key).map_err(of("api.key"))?;
        let certificate = own.cert[0].clone();
        let authorities = Authorities::load(&api.client_ca).map_err(of("api.client_ca"))?;
        let provider = seeded_provider();
        let verifier =
            WebPkiClientVerifier::builder_with_provider(authorities.all.clone(), provider.clone())
                .build()
                .expect("there is an authority");
        let mut config = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .expect("the provider has them")
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(Arc::new(SingleCertAndKey::from(own)));
        // A client proves its key at each request.
        (config.session_storage, config.send_tls13_tickets) =
            (Arc::new(NoServerSessionStorage {}), 0);
        Ok(Self { config: config.into(), authorities, clients: api.clients.clone(), certificate })
    }

    /// Why clients will refuse its certificate now.
    pub(super) fn flaw(&self) -> Option<ConfigError> {
        flaw(&self.certificate).map(|it| ConfigError::new("api.certificate", it))
    }

    /// Why it may refuse the clients of an authority in its file.
    pub(super) fn doubt(&self) -> Option<ConfigError> {
        self.authorities.doubt().map(|it| ConfigError::new("api.client_ca", it))
    }

    /// A list of revoked certificates that may revoke nobody, and whose issuer had no such list in the `old` ones.
    pub(super) fn stray_list(&self, old: Option<&Self>) -> Option<ConfigError> {
        let message =
            self.authorities.revocations.stray_list(old.map(|it| &it.authorities.revocations))?;
        Some(ConfigError::new("api.client_ca", message))
    }

    /// The first client that is named in a chain from a handshake. That may have been under earlier credentials.
    pub(super) fn client(&self, chain: &[CertificateDer<'_>]) -> Result<&ApiClient, String> {
        let (own, rest) = chain.split_first().ok_or("it has shown no certificate")?;
        let own = webpki::EndEntityCert::try_from(own).map_err(|it| it.to_string())?;
        self.authorities.verify(&own, rest)?;
        let names = Vec::from_iter(own.valid_dns_names());
        let is_named =
            |it: &&ApiClient| names.iter().any(|name| name.eq_ignore_ascii_case(&it.name));
        self.clients.iter().find(is_named).ok_or_else(|| match names.is_empty() {
            true => "the certificate has no DNS name; give it `subjectAltName=DNS:NAME`, since its CN does not count".into(),
            false => format!("no name in the certificate ({}) is among `api.clients`", names.join(", ")),
        })
    }
}

impl Identity {
    /// Reads files in PEM. The key may be in the certificate's.
    pub fn load(certificate: &Path, key: &Path, authorities_file: &Path) -> Result<Self, String> {
        let own = with_key(certificates(certificate)?, key)?;
        let config = ClientConfig::builder_with_provider(seeded_provider())
            .with_safe_default_protocol_versions()
            .expect("the provider has them")
            .with_root_certificates(roots(authorities_file, &certificates(authorities_file)?)?)
            .with_client_cert_resolver(Arc::new(SingleCertAndKey::from(own)));
        Ok(Self(config.into()))
    }
}

/// A process's first random bytes take some 25 ms of processor time, since they are seeded by its jitter. In a handshake on a
/// busy machine, that would count as a stall, and make the next commands seem older than they are.
fn seeded_provider() -> Arc<CryptoProvider> {
    let provider = default_provider();
    // A failure shows in the handshake.
    provider.secure_random.fill(&mut [0]).ok();
    provider.into()
}

impl PartialEq for Identity {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Eq for Identity {}

/// The usual mistakes, with their remedies.
pub(super) fn explain(error: &rustls::Error) -> String {
    use rustls::Error::{AlertReceived, InvalidCertificate, InvalidMessage};
    let other = match error {
        InvalidCertificate(CertificateError::Other(other)) => other.0.downcast_ref(),
        _ => None,
    };
    match (error, other) {
        (_, Some(webpki::Error::UnsupportedCertVersion)) => {
            "the certificate is of X.509 version 1; sign it again with a `subjectAltName`"
        }
        (_, Some(webpki::Error::CaUsedAsEndEntity)) => {
            "the certificate is an authority's; use one with `basicConstraints=CA:FALSE`"
        }
        (InvalidCertificate(CertificateError::UnknownIssuer | CertificateError::BadSignature), _) => {
            "the other side's certificate is not from a known authority, or lacks an intermediate one"
        }
        (InvalidCertificate(CertificateError::Expired | CertificateError::ExpiredContext { .. }), _) => {
            "the other side's certificate has expired, or this host's clock is wrong"
        }
        (AlertReceived(AlertDescription::UnknownCA | AlertDescription::DecryptError), _) => {
            "the other side does not know the authority of this side's certificate"
        }
        (AlertReceived(AlertDescription::CertificateExpired), _) => {
            "this side's certificate has expired, or is not valid yet"
        }
        (AlertReceived(alert), _) => return format!("the other side has refused TLS ({alert:?}); see its log"),
        (InvalidMessage(_), _) => "the other side does not speak TLS; the API has a port of its own",
        _ => return error.to_string(),
    }
    .into()
}

/// What a client's own checks find in a host's certificate, whatever its authority and the host's name.
fn flaw(certificate: &CertificateDer<'_>) -> Option<&'static str> {
    use CertificateError::*;
    use rustls::Error::InvalidCertificate;
    let own = ParsedCertificate::try_from(certificate).ok()?;
    let no_host = ServerName::try_from("invalid").expect("it is a name");
    if let Err(InvalidCertificate(NotValidForNameContext { presented, .. })) =
        verify_server_name(&own, &no_host)
        && presented.is_empty()
    {
        return Some(
            "it has no name, so clients will refuse it; give it `subjectAltName=DNS:NAME`, since its CN does not count",
        );
    }
    let (nobody, now) = (RootCertStore::empty(), UnixTime::now());
    match verify_server_cert_signed_by_trust_anchor(&own, &nobody, &[], now, &[]).err()? {
        InvalidCertificate(
            Expired | ExpiredContext { .. } | NotValidYet | NotValidYetContext { .. },
        ) => Some(
            "it has expired or is not valid yet, so clients will refuse it; renew it, or set this host's clock",
        ),
        InvalidCertificate(InvalidPurpose | InvalidPurposeContext { .. }) => Some(
            "it is not for a server, so clients will refuse it; give it `extendedKeyUsage=serverAuth`",
        ),
        InvalidCertificate(Other(it))
            if matches!(it.0.downcast_ref(), Some(webpki::Error::CaUsedAsEndEntity)) =>
        {
            Some(
                "it is an authority's, so clients will refuse it; use one with `basicConstraints=CA:FALSE`",
            )
        }
        _ => None,
    }
}

/// Puts the key's own certificate first, wherever its file had it.
fn with_key(mut chain: Vec<CertificateDer<'static>>, file: &Path) -> Result<CertifiedKey, String> {
    let (text, name) = (read(file)?, file.display());
    if text.contains("BEGIN ENCRYPTED") || text.contains("Proc-Type: 4,ENCRYPTED") {
        return Err(format!("{name} has a passphrase; remove that with `openssl pkey`"));
    }
    let key = sections::<PrivateKeyDer<'_>>(file, &text, "PRIVATE KEY")?.remove(0);
    let key = default_provider().key_provider.load_private_key(key).map_err(|_| {
        format!("the key in {name} is not RSA of 2,048 to 8,192 bits, ECDSA on P-256, P-384 or P-521, or Ed25519")
    })?;
    let is_own = |it: &CertificateDer<'static>| {
        CertifiedKey::new(vec![it.clone()], key.clone()).keys_match().is_ok()
    };
    let Some(own) = chain.iter().position(is_own) else {
        let unreadable = ParsedCertificate::try_from(&chain[0]).err();
        let other = || format!("the key in {name} is not that of the certificate");
        return Err(unreadable.as_ref().map_or_else(other, explain));
    };
    chain[..=own].rotate_right(1);
    Ok(CertifiedKey::new(chain, key))
}
