//! The authorities that a service believes, and the certificates that they have revoked.
//!
//! webpki's own check of revocations would not do. It reads only the first list with an issuer's name, whatever key has
//! signed that, and it never checks an authority that is in the file itself.
//!
//! A list holds for whatever its signer's key has issued. Names decide only where no key does, since one name has
//! several encodings.

use std::path::Path;
use std::sync::Arc;

use rustls::RootCertStore;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, UnixTime};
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
    whole: CertificateRevocationListDer<'static>,
    entries: CertRevocationList<'static>,
    /// No authority in the file has signed it for itself alone, so it also holds for all of its issuer's name.
    holds_by_name: bool,
    /// Neither its signature nor its issuer's name leads to an authority in the file.
    is_stray: bool,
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
            lists.push(List::new(list, entries.into(), &all));
        }
        Ok(Self { roots, is_revoked: revoked_among(&all, &lists), lists })
    }

    /// Names a list that fits no authority in the file, unless the `old` file had such a list of the same issuer.
    pub fn stray_list(&self, old: Option<&Self>) -> Option<String> {
        let old = old.map_or(&[][..], |it| &it.lists);
        let is_old = |new: &List| {
            old.iter().any(|it| it.is_stray && it.entries.issuer() == new.entries.issuer())
        };
        let number = 1 + self.lists.iter().position(|it| it.is_stray && !is_old(it))?;
        Some(format!(
            "list {number} of revoked certificates fits no authority in the file, so it may revoke nobody; add the certificate of the authority that signed it"
        ))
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
        let chain = [&**path.end_entity()].into_iter().chain(path.intermediate_certificates());
        let issuers = path.intermediate_certificates().map(|it| it.subject_public_key_info());
        let mut chain = chain.zip(issuers.chain([webpki::spki_for_anchor(path.anchor())]));
        !roots.any(|(root, is_revoked)| root == path.anchor() && !is_revoked)
            || chain.any(|(it, issuer)| {
                Certificate::parse(&it.der())
                    .is_none_or(|it| is_listed(&it, &[&issuer], &self.lists))
            })
    }
}

impl List {
    fn new(
        whole: CertificateRevocationListDer<'static>,
        entries: CertRevocationList<'static>,
        all: &[Certificate<'_>],
    ) -> Self {
        let signer = all.iter().find(|it| is_signed_by(&whole, it.key));
        // An authority may certify a second key under its own name, and sign its lists with that.
        let is_second_key =
            |it: &Certificate<'_>| it.subject == it.issuer && !is_signed_by(it.whole, it.key);
        let is_named = |it: &Certificate<'_>| [it.subject, it.issuer].contains(&entries.issuer());
        let is_stray = signer.is_none() && !all.iter().any(is_named);
        Self { holds_by_name: signer.is_none_or(is_second_key), is_stray, whole, entries }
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
    if lists.is_empty() {
        return vec![false; all.len()];
    }
    let issuers_of = |own: &Certificate<'_>| {
        let named = (0..all.len()).filter(|&it| all[it].subject == own.issuer);
        let proved =
            Vec::from_iter((0..all.len()).filter(|&it| is_signed_by(own.whole, all[it].key)));
        // Nothing else checks an authority's signature, so it may be of an unknown kind.
        if proved.is_empty() { named.collect() } else { proved }
    };
    let issuers = Vec::from_iter(all.iter().map(issuers_of));
    let mut is_revoked = Vec::from_iter(all.iter().zip(&issuers).map(|(own, issuers)| {
        is_listed(own, &Vec::from_iter(issuers.iter().map(|&it| all[it].key)), lists)
    }));
    while let Some(next) = (0..all.len()).find(|&it| {
        !is_revoked[it] && !issuers[it].is_empty() && issuers[it].iter().all(|&it| is_revoked[it])
    }) {
        is_revoked[next] = true;
    }
    is_revoked
}

fn is_listed(certificate: &Certificate<'_>, issuer_keys: &[&[u8]], lists: &[List]) -> bool {
    lists.iter().any(|list| {
        !matches!(list.entries.find_serial(certificate.serial), Ok(None))
            && ((list.holds_by_name && list.entries.issuer() == certificate.issuer)
                || issuer_keys.iter().any(|key| is_signed_by(&list.whole, key)))
    })
}
