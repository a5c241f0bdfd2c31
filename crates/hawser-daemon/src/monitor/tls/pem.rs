//! Files in PEM, as people make and save them.

use std::path::Path;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer};
use zeroize::Zeroizing;

/// PEM skips whatever it does not know. A list that is skipped revokes nobody, so the remains of one are refused.
pub fn revocation_lists(file: &Path) -> Result<Vec<CertificateRevocationListDer<'static>>, String> {
    /// Four dashes of one byte each, read as UTF-16.
    const NARROW_DASHES: &str = "\u{2d2d}\u{2d2d}";
    let (text, name) = (read(file)?, file.display());
    if text.contains(NARROW_DASHES) {
        return Err(format!(
            "only a part of {name} is in UTF-16; save each part as UTF-8, and join them again"
        ));
    }
    let markers = |word| text.lines().filter(|it| it.contains(word) && it.contains(" CRL")).count();
    // A list with no last line runs into the next section.
    let lists =
        match text.contains("-----BEGIN X509 CRL-----") && markers("BEGIN ") == markers("END ") {
            true => sections(file, &text, "X509 CRL")?,
            false => Vec::new(),
        };
    if markers("BEGIN ").max(markers("END ")) > lists.len() {
        return Err(format!(
            "a list of revoked certificates in {name} lacks its line `-----BEGIN X509 CRL-----` or its last; copy it again"
        ));
    }
    Ok(lists)
}

pub fn certificates(file: &Path) -> Result<Vec<CertificateDer<'static>>, String> {
    sections(file, &read(file)?, "CERTIFICATE")
}

/// There is at least one.
pub fn sections<T: PemObject>(file: &Path, text: &str, label: &str) -> Result<Vec<T>, String> {
    let name = file.display();
    let all: Vec<T> = T::pem_slice_iter(text.as_bytes())
        .collect::<Result<_, _>>()
        .map_err(|_| format!("{name} is damaged or cut short; copy it again"))?;
    let others =
        text.lines().filter_map(|it| it.strip_prefix("-----BEGIN ")?.strip_suffix("-----"));
    match Vec::from_iter(others).join(", ") {
        _ if !all.is_empty() => Ok(all),
        others if others.is_empty() => Err(format!("{name} has no line `-----BEGIN {label}-----`")),
        others => Err(format!("{name} has no {label}, but only {others}")),
    }
}

/// Its text, with each marker on a line of its own: files get indented, and joined with no line break.
pub fn read(file: &Path) -> Result<Zeroizing<String>, String> {
    let name = file.display();
    let text = hawser_input::read(file).map_err(|it| match hawser_input::is_about_contents(&it) {
        true => format!("{name} is not in PEM; convert DER or PKCS#12 with `openssl x509`, `pkey` or `pkcs12`"),
        false => format!("cannot read {name}: {it}"),
    })?;
    let text = Zeroizing::new(text.replace("-----BEGIN ", "\n-----BEGIN "));
    let lines = text.split(['\r', '\n']).flat_map(|line| [hawser_input::trim(line), "\n"]);
    Ok(Zeroizing::new(lines.collect()))
}
