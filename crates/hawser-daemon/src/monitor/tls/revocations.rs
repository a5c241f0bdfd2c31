//! The lists of revoked certificates in a service's file of authorities.
//!
//! webpki's own check would not do. It reads only the first list with an issuer's name, whatever key has signed that.
//!
//! A list holds for whatever its signer's key has issued, and for whatever was issued under its issuer's name, since an
//! authority may get a new key (RFC 5280, 6.3.3). Only two roots of one name can be two authorities, and
//! only a counted serial number can be of both.

use rustls::pki_types::{CertificateRevocationListDer, UnixTime};
use webpki::{CertRevocationList, OwnedCertRevocationList};

use super::signed::{Certificate, Name, date_of_list, is_signed_by};

/// A serial number of this many bytes is random, so only one certificate has it.
const RANDOM_SERIAL: usize = 8;

pub struct Revocations(Vec<List>);

struct List {
    whole: CertificateRevocationListDer<'static>,
    entries: CertRevocationList<'static>,
    issuer: Name,
    /// The keys of the other roots of that name for which its counted serial numbers do not hold, each with the date
    /// from which its certificates are spared.
    spares: Vec<(Vec<u8>, Option<UnixTime>)>,
    /// Neither its signature nor its issuer's name leads to an authority in the file.
    is_stray: bool,
}

impl Revocations {
    /// `roots` are among `all`, in the file's order.
    pub fn new(
        found: Vec<CertificateRevocationListDer<'static>>,
        all: &[Certificate],
        roots: &[&Certificate],
    ) -> Result<Self, webpki::Error> {
        let mut lists = Vec::new();
        for whole in &found {
            let entries = CertRevocationList::from(OwnedCertRevocationList::from_der(whole)?);
            let issuer = Name::new(entries.issuer());
            let is_stray = !all.iter().any(|it| it.subject == issuer || it.issuer == issuer)
                && !all.iter().any(|it| is_signed_by(whole, &it.key));
            let mut namesakes = Vec::from_iter(roots.iter().filter(|it| it.subject == issuer));
            namesakes.sort_by_key(|it| it.not_before);
            let signer = namesakes.iter().rposition(|it| is_signed_by(whole, &it.key));
            let others = namesakes.iter().enumerate().filter(|it| !is_signed_by(whole, &it.1.key));
            // The signer may have replaced another key, whose certificate can be renewed at any time. It has not if
            // that key has made a list since.
            let spares = Vec::from_iter(others.filter_map(|(age, root)| {
                let began = Some(namesakes[signer?].not_before);
                let has_gone_on =
                    found.iter().any(|it| date_of_list(it) >= began && is_signed_by(it, &root.key));
                (has_gone_on || age > signer?)
                    .then(|| (root.key.clone(), began.filter(|_| !has_gone_on)))
            }));
            lists.push(List { whole: whole.clone(), entries, issuer, spares, is_stray });
        }
        Ok(Self(lists))
    }

    /// Whether any list revokes a certificate that this key has issued.
    pub fn names(&self, certificate: &Certificate, issuers_key: &[u8]) -> bool {
        self.0.iter().any(|list| {
            let is_spared = certificate.serial.len() < RANDOM_SERIAL
                && list
                    .spares
                    .iter()
                    .any(|it| it.0 == issuers_key && it.1 <= Some(certificate.not_before));
            !matches!(list.entries.find_serial(&certificate.serial), Ok(None))
                && ((list.issuer == certificate.issuer && !is_spared)
                    || is_signed_by(&list.whole, issuers_key))
        })
    }

    /// Names a list that spares a root of its issuer's name.
    pub fn doubt(&self) -> Option<String> {
        let number = 1 + self.0.iter().position(|it| !it.spares.is_empty())?;
        Some(format!(
            "list {number} of revoked certificates has the name of two roots, so a serial number of under {RANDOM_SERIAL} bytes in it holds only for the one that signed it; revoke such a certificate with its own root's key"
        ))
    }

    /// Names a list that fits no authority in the file, unless the `old` file had such a list of the same issuer.
    pub fn stray_list(&self, old: Option<&Self>) -> Option<String> {
        let old = old.map_or(&[][..], |it| &it.0);
        let is_old = |new: &List| old.iter().any(|it| it.is_stray && it.issuer == new.issuer);
        let number = 1 + self.0.iter().position(|it| it.is_stray && !is_old(it))?;
        Some(format!(
            "list {number} of revoked certificates fits no authority in the file, so it may revoke nobody; add the certificates of the authority that signed it, and of those above that"
        ))
    }
}
