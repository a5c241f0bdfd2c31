//! The authorities that a service believes, and the certificates that they have revoked.
//!
//! webpki checks a client's chain up to a certificate in the file. From there to a root it is checked here, since webpki
//! refuses sound authorities for their policies or their old signatures. In a file with no root, the topmost take that place.

use std::path::Path;
use std::sync::Arc;

use rustls::RootCertStore;
use rustls::pki_types::{CertificateDer, TrustAnchor, UnixTime};
use webpki::{EndEntityCert, KeyUsage, VerifiedPath};

use super::revocations::Revocations;
use super::signed::{Certificate, algorithms, is_signed_by};
use super::{explain, pem};

/// The most authorities that a chain may pass in the file. That ends a circle of them.
const MOST_LINKS: usize = 8;

pub struct Authorities {
    /// All of the file's. A handshake asks only for one of them, since each request is [verified](Self::verify).
    pub all: Arc<RootCertStore>,
    /// The same, in the same order.
    listed: Vec<Listed>,
    pub revocations: Revocations,
}

struct Listed {
    certificate: Certificate,
    /// A chain may end at it.
    is_top: bool,
    /// The places in the file of those that have issued it.
    issuers: Vec<usize>,
}

impl Listed {
    /// Why it may issue nothing, at any time.
    fn flaw(&self) -> Option<(webpki::Error, &'static str)> {
        use webpki::Error::*;
        let own = &self.certificate.extensions;
        // An old root says nothing of it.
        if !own.is_authority.unwrap_or(self.is_top && !own.has_name) {
            Some((EndEntityUsedAsCa, "lacks `basicConstraints=CA:TRUE`"))
        } else if self.is_top {
            None
        } else if own.has_unknown_critical {
            Some((UnsupportedCriticalExtension, "has a critical extension that is not supported"))
        } else if own.excludes_clients {
            Some((ExtensionValueInvalid, "has an `extendedKeyUsage` without `clientAuth`"))
        } else {
            None
        }
    }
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
        let list = |own: &Certificate| {
            let is_root = roots.iter().any(|it| it.whole == own.whole);
            let is_issuer =
                |it: &Certificate| !is_root && it.key != own.key && own.is_issued_by(it);
            let issuers = Vec::from_iter((0..found.len()).filter(|&it| is_issuer(&found[it])));
            let is_top = is_root || (roots.is_empty() && issuers.is_empty());
            Listed { certificate: own.clone(), is_top, issuers }
        };
        Ok(Self { all, listed: found.iter().map(list).collect(), revocations })
    }

    /// Names the authorities whose clients may be refused although they are in the file, and a list that is ambiguous.
    pub fn doubt(&self) -> Option<String> {
        let now = UnixTime::now();
        let is_valid = |it: &Listed| it.certificate.check_dates(now).is_ok();
        if !self.listed.iter().any(|it| it.is_top && is_valid(it)) {
            return Some(
                "it has no root that is valid now, so all clients will be refused; renew that, or set this host's clock".into(),
            );
        }
        let doubts = self.listed.iter().zip(1..).filter_map(|(own, number)| {
            let extensions = &own.certificate.extensions;
            let is_clients = extensions.has_name && extensions.is_authority != Some(true);
            let mut renewals = self.listed.iter().filter(|it| it.certificate.key == own.certificate.key);
            if !own.is_top && own.issuers.is_empty() {
                Some(format!(
                    "certificate {number} is no root, and its issuer is not in the file, so its clients must show a chain to a root that is; add the authorities above it"
                ))
            } else if let Some((_, flaw)) = own.flaw().filter(|_| !is_clients) {
                Some(format!("certificate {number} {flaw}, so whatever it has issued is refused; have it signed again"))
            } else if !renewals.any(is_valid) {
                Some(format!("certificate {number} is not valid now, so its clients are refused; renew or remove it"))
            } else {
                None
            }
        });
        let doubts = Vec::from_iter(doubts.chain(self.revocations.doubt()));
        (!doubts.is_empty()).then(|| doubts.join(". Also, "))
    }

    /// Succeeds if a valid chain with no revoked certificate leads from a client's `own` to a root.
    pub fn verify(
        &self,
        own: &EndEntityCert<'_>,
        rest: &[CertificateDer<'_>],
    ) -> Result<(), String> {
        let (now, usage) = (UnixTime::now(), KeyUsage::client_auth());
        let known = self.listed.iter().filter(|it| !it.is_top).map(|it| &it.certificate.whole);
        let offered = Vec::from_iter(rest.iter().chain(known).map(|it| it.as_ref().into()));
        let check = |path: &VerifiedPath<'_>| self.check(path, now);
        own.verify_for_usage(
            algorithms(),
            &self.all.roots,
            &offered,
            now,
            usage,
            None,
            Some(&check),
        )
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
        let below =
            path.intermediate_certificates().filter(|it| it.subject() != it.issuer()).count();
        let mut of_anchor = Err(webpki::Error::UnknownIssuer);
        for place in (0..self.listed.len()).filter(|&it| self.all.roots[it] == *path.anchor()) {
            of_anchor = of_anchor.or_else(|_| self.check_from(place, path, below, 0, now));
        }
        let chain = [&**path.end_entity()].into_iter().chain(path.intermediate_certificates());
        let issuers = path.intermediate_certificates().map(|it| it.subject_public_key_info());
        let mut chain = chain.zip(issuers.chain([webpki::spki_for_anchor(path.anchor())]));
        let is_revoked = chain.any(|(it, issuer)| {
            Certificate::parse(&it.der()).is_none_or(|it| self.revocations.names(&it, &issuer))
        });
        if is_revoked { Err(webpki::Error::CertRevoked) } else { of_anchor }
    }

    /// Checks a certificate of the file and those above it. It is `links` above the path's anchor, and has `below` authorities under it.
    fn check_from(
        &self,
        place: usize,
        path: &VerifiedPath<'_>,
        below: usize,
        links: usize,
        now: UnixTime,
    ) -> Result<(), webpki::Error> {
        let listed = &self.listed[place];
        let own = &listed.certificate;
        if self.is_revoked(own) {
            return Err(webpki::Error::CertRevoked);
        }
        own.check_dates(now)?;
        if listed.is_top && own.whole == path.end_entity().der() {
            return Ok(());
        }
        if let Some((error, _)) = listed.flaw() {
            return Err(error);
        }
        if own.extensions.path_length.is_some_and(|most| below > most) {
            return Err(webpki::Error::PathLenConstraintViolated);
        }
        if links > 0 {
            check_names(path, &self.all.roots[place], now)?;
        }
        let below = below + usize::from(own.subject != own.issuer);
        let end = if listed.is_top { Ok(()) } else { Err(webpki::Error::UnknownIssuer) };
        let issuers = listed.issuers.iter().filter(|_| links < MOST_LINKS);
        issuers.fold(end, |found, &it| {
            found.or_else(|_| self.check_from(it, path, below, links + 1, now))
        })
    }

    /// For one of the file.
    fn is_revoked(&self, own: &Certificate) -> bool {
        let issuer = self.listed.iter().map(|it| &it.certificate).find(|it| own.is_issued_by(it));
        self.revocations.names(own, issuer.map_or(&[], |it| &it.key))
    }

    /// That is then the cause to tell, whatever else is wrong with the chain.
    fn has_revoked_issuer(&self, own: &CertificateDer<'_>) -> bool {
        let Some(own) = Certificate::parse(own) else { return false };
        let below_tops = self.listed.iter().filter(|it| !it.is_top).map(|it| &it.certificate);
        let mut named = below_tops.filter(|it| it.subject == own.issuer);
        named.any(|it| is_signed_by(&own.whole, &it.key) && self.is_revoked(it))
    }
}

/// Has webpki hold a path to the name constraints of an authority that is `above` its anchor.
fn check_names(
    path: &VerifiedPath<'_>,
    above: &TrustAnchor<'_>,
    now: UnixTime,
) -> Result<(), webpki::Error> {
    let Some(constraints) = &above.name_constraints else { return Ok(()) };
    let mut anchor = path.anchor().to_owned();
    anchor.name_constraints = Some(constraints.to_vec().into());
    let (anchors, usage) = ([anchor], KeyUsage::client_auth());
    let rest = Vec::from_iter(path.intermediate_certificates().map(|it| it.der()));
    path.end_entity()
        .verify_for_usage(algorithms(), &anchors, &rest, now, usage, None, None)
        .map(drop)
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
        let tops = authorities.listed.iter().filter(|it| it.is_top).count();
        assert_eq!((tops, authorities.listed.len() - tops), (20, 20));
        assert!(CHECKS.get() <= 2 * 40, "{} checks", CHECKS.get());
    }
}
