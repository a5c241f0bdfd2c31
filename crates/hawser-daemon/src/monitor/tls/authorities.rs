//! The authorities that a service believes, and the certificates that they have revoked.
//!
//! Only a root is a trust anchor. Any other authority in the file is offered as an intermediate, so its whole chain is
//! checked. In a file with no root, the topmost authorities take that place.

use std::path::Path;
use std::sync::Arc;

use rustls::RootCertStore;
use rustls::pki_types::{CertificateDer, TrustAnchor, UnixTime};
use webpki::{EndEntityCert, KeyUsage, VerifiedPath};

use super::revocations::Revocations;
use super::signed::{Certificate, algorithms, is_signed_by};
use super::{explain, pem};

pub struct Authorities {
    /// All of the file's. A handshake asks only for one of them, since each request is [verified](Self::verify).
    pub all: Arc<RootCertStore>,
    anchors: Vec<TrustAnchor<'static>>,
    /// The certificate of each anchor.
    tops: Vec<Certificate>,
    intermediates: Vec<Certificate>,
    pub revocations: Revocations,
    /// The number in the file of an intermediate whose issuer is not there.
    unlinked: Option<usize>,
}

impl Authorities {
    pub fn load(file: &Path) -> Result<Self, String> {
        let lists = pem::revocation_lists(file)?;
        let (found, name) = (pem::certificates(file)?, file.display());
        let all = roots(file, &found)?;
        let found: Option<Vec<_>> = found.iter().map(Certificate::parse).collect();
        let found =
            found.ok_or_else(|| format!("a certificate in {name} is damaged; copy it again"))?;
        let roots = Vec::from_iter(found.iter().filter(|it| it.is_issued_by(it)));
        let revocations = Revocations::new(lists, &found, &roots).map_err(|error| {
            let remedy = "it must be of version 2, with a CRL number";
            format!("a list of revoked certificates in {name} cannot be used ({error}); {remedy}")
        })?;
        let (mut anchors, mut tops) = (Vec::new(), Vec::new());
        let (mut intermediates, mut unlinked) = (Vec::new(), None);
        for (index, (own, anchor)) in found.iter().zip(&all.roots).enumerate() {
            let is_topmost = || !found.iter().any(|it| it.key != own.key && own.is_issued_by(it));
            let is_root = roots.iter().any(|it| it.whole == own.whole);
            if is_root || (roots.is_empty() && is_topmost()) {
                anchors.push(anchor.clone());
                tops.push(own.clone());
                continue;
            }
            intermediates.push(own.clone());
            if is_topmost() {
                unlinked.get_or_insert(index + 1);
            }
        }
        Ok(Self { all, anchors, tops, intermediates, revocations, unlinked })
    }

    /// Names an authority whose clients may be refused although it is in the file.
    pub fn doubt(&self) -> Option<String> {
        let unlinked = self.unlinked.map(|number| format!(
            "certificate {number} is no root, and its issuer is not in the file, so its clients must show a chain to a root that is; add the authorities above it"
        ));
        let is_none_valid = self.tops.iter().all(|it| it.check_dates(UnixTime::now()).is_err());
        unlinked.or_else(|| is_none_valid.then(|| {
            "it has no root that is valid now, so all clients will be refused; renew that, or set this host's clock".into()
        }))
    }

    /// Succeeds if a valid chain with no revoked certificate leads from a client's `own` to an anchor.
    pub fn verify(
        &self,
        own: &EndEntityCert<'_>,
        rest: &[CertificateDer<'_>],
    ) -> Result<(), String> {
        let (now, usage) = (UnixTime::now(), KeyUsage::client_auth());
        let known = self.intermediates.iter().map(|it| &it.whole);
        let offered = Vec::from_iter(rest.iter().chain(known).map(|it| it.as_ref().into()));
        let check = |path: &VerifiedPath<'_>| self.check(path, now);
        own.verify_for_usage(algorithms(), &self.anchors, &offered, now, usage, None, Some(&check))
            .map(drop)
            .map_err(|error| {
                let error = match self.has_revoked_issuer(&own.der()) {
                    true => webpki::Error::CertRevoked,
                    false => error,
                };
                format!("the certificate, or its authority's, is not valid ({error})")
            })
    }

    /// webpki checks nothing of an anchor but its name constraints. An anchor may have several certificates.
    fn check(&self, path: &VerifiedPath<'_>, now: UnixTime) -> Result<(), webpki::Error> {
        let mut of_anchor = Err(webpki::Error::CertRevoked);
        for (_, own) in self.anchors.iter().zip(&self.tops).filter(|it| it.0 == path.anchor()) {
            if !self.is_revoked(own) {
                of_anchor = of_anchor.or_else(|_| own.check_dates(now));
            }
        }
        let chain = [&**path.end_entity()].into_iter().chain(path.intermediate_certificates());
        let issuers = path.intermediate_certificates().map(|it| it.subject_public_key_info());
        let mut chain = chain.zip(issuers.chain([webpki::spki_for_anchor(path.anchor())]));
        let is_revoked = chain.any(|(it, issuer)| {
            Certificate::parse(&it.der()).is_none_or(|it| self.revocations.names(&it, &issuer))
        });
        if is_revoked { Err(webpki::Error::CertRevoked) } else { of_anchor }
    }

    /// For one of the file.
    fn is_revoked(&self, own: &Certificate) -> bool {
        let issuer = self.tops.iter().chain(&self.intermediates).find(|it| own.is_issued_by(it));
        self.revocations.names(own, issuer.map_or(&[], |it| &it.key))
    }

    /// That is then the cause to tell, whatever else is wrong with the chain.
    fn has_revoked_issuer(&self, own: &CertificateDer<'_>) -> bool {
        let Some(own) = Certificate::parse(own) else { return false };
        let mut named = self.intermediates.iter().filter(|it| it.subject == own.issuer);
        named.any(|it| is_signed_by(&own.whole, &it.key) && self.is_revoked(it))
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

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::super::signed::CHECKS;
    use super::*;

    #[test]
    fn a_large_bundle_costs_a_few_checks_for_each_authority() {
        let script = r"new='openssl req -x509 -noenc -newkey ec -pkeyopt ec_paramgen_curve:P-256'
            for it in $(seq 20); do
                $new -subj /CN=root-$it -keyout key -out root
                $new -subj /CN=issuing-$it -keyout /dev/null -CA root -CAkey key | cat root - >>all
            done
            printf '[ca]\ndefault_ca=ca\ndatabase=index\ncrlnumber=number\ndefault_md=sha256' >cnf
            : >index; echo 01 >number; openssl ca -config cnf -cert root -keyfile key -gencrl -crldays 1 >>all";
        let folder = tempfile::tempdir().unwrap();
        let made = Command::new("sh").args(["-ec", script]).current_dir(&folder).output().unwrap();
        assert!(made.status.success(), "{made:?}");
        let authorities = Authorities::load(&folder.path().join("all")).unwrap();
        assert_eq!((authorities.tops.len(), authorities.intermediates.len()), (20, 20));
        assert!(CHECKS.get() <= 2 * 40, "{} checks", CHECKS.get());
    }
}
