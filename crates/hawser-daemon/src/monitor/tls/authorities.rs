//! The authorities that a service believes, and the certificates that they have revoked.
//!
//! webpki's own check of revocations would not do. It reads only the first list with an issuer's name, whatever key has
//! signed that, and it never checks an authority that is in the file itself.

use std::path::Path;
use std::sync::Arc;

use rustls::RootCertStore;
use rustls::pki_types::{CertificateDer, UnixTime};
use webpki::{CertRevocationList, EndEntityCert, KeyUsage, OwnedCertRevocationList, VerifiedPath};

use super::signed::{Certificate, algorithms, is_signed_by};
use super::{explain, pem};

pub struct Authorities {
    pub roots: Arc<RootCertStore>,
    /// For each of those, whether it or an authority above it has been revoked.
    is_revoked: Vec<bool>,
    lists: Vec<List>,
}

struct List {
    entries: CertRevocationList<'static>,
    /// The key in the file that has signed it. With none, it holds for every authority of its issuer's name.
    signer: Option<Vec<u8>>,
}

impl Authorities {
    pub fn load(file: &Path) -> Result<Self, String> {
        let found = pem::revocation_lists(file)?;
        let (all, name) = (pem::certificates(file)?, file.display());
        let roots = roots(file, &all)?;
        let all: Option<Vec<_>> = all.iter().map(|it| Certificate::parse(it)).collect();
        let all =
            all.ok_or_else(|| format!("a certificate in {name} is damaged; copy it again"))?;
        let mut lists = Vec::new();
        for list in found {
            let entries = OwnedCertRevocationList::from_der(&list).map_err(|error| {
                let remedy = "it must be of version 2, with a CRL number";
                format!(
                    "a list of revoked certificates in {name} cannot be used ({error}); {remedy}"
                )
            })?;
            let signer = all.iter().find(|it| is_signed_by(&list, it.key));
            lists.push(List { entries: entries.into(), signer: signer.map(|it| it.key.to_vec()) });
        }
        Ok(Self { roots, is_revoked: revoked_among(&all, &lists), lists })
    }

    /// Succeeds if a chain with no revoked certificate leads from a client's `own` to an authority.
    pub fn verify(
        &self,
        own: &EndEntityCert<'_>,
        rest: &[CertificateDer<'_>],
    ) -> Result<(), String> {
        let check = |path: &VerifiedPath<'_>| match self.has_revoked(path) {
            true => Err(webpki::Error::CertRevoked),
            false => Ok(()),
        };
        let (roots, usage) = (&self.roots.roots, KeyUsage::client_auth());
        own.verify_for_usage(algorithms(), roots, rest, UnixTime::now(), usage, None, Some(&check))
            .map(drop)
            .map_err(|error| {
                format!("the certificate, or its authority's, is no longer valid ({error})")
            })
    }

    fn has_revoked(&self, path: &VerifiedPath<'_>) -> bool {
        let mut roots = self.roots.roots.iter().zip(&self.is_revoked);
        let mut chain = path.intermediate_certificates().chain([&**path.end_entity()]);
        !roots.any(|(root, is_revoked)| root == path.anchor() && !is_revoked)
            || chain.any(|it| {
                Certificate::parse(&it.der())
                    .is_none_or(|it| is_listed(&it, &self.lists, |key| is_signed_by(it.whole, key)))
            })
    }
}

pub fn roots(file: &Path, all: &[CertificateDer<'static>]) -> Result<Arc<RootCertStore>, String> {
    let mut roots = RootCertStore::empty();
    for certificate in all {
        roots
            .add(certificate.clone())
            .map_err(|it| format!("{}: {}", file.display(), explain(&it)))?;
    }
    Ok(roots.into())
}

/// An authority may have several certificates. Those that it has issued fall with the last of them.
fn revoked_among(all: &[Certificate<'_>], lists: &[List]) -> Vec<bool> {
    let issuers_of = |own: &Certificate<'_>| {
        let named = (0..all.len()).filter(|&it| all[it].subject == own.issuer);
        let proved =
            Vec::from_iter(named.clone().filter(|&it| is_signed_by(own.whole, all[it].key)));
        // Nothing else checks an authority's signature, so it may be of an unknown kind.
        if proved.is_empty() { named.collect() } else { proved }
    };
    let issuers = Vec::from_iter(all.iter().map(issuers_of));
    let mut is_revoked = Vec::from_iter(all.iter().zip(&issuers).map(|(own, issuers)| {
        is_listed(own, lists, |key| issuers.iter().any(|&it| all[it].key == key))
    }));
    while let Some(next) = (0..all.len()).find(|&it| {
        !is_revoked[it] && !issuers[it].is_empty() && issuers[it].iter().all(|&it| is_revoked[it])
    }) {
        is_revoked[next] = true;
    }
    is_revoked
}

fn is_listed(
    certificate: &Certificate<'_>,
    lists: &[List],
    is_issuer: impl Fn(&[u8]) -> bool,
) -> bool {
    lists.iter().any(|List { entries, signer }| {
        entries.issuer() == certificate.issuer
            && !matches!(entries.find_serial(certificate.serial), Ok(None))
            && signer.as_deref().is_none_or(&is_issuer)
    })
}
