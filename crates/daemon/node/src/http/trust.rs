//! Which servers a TLS client believes.
//!
//! rustls lets every certificate that it is given vouch for others, whatever the certificate itself says. A fleet's
//! file has one of each host, so each host could then pose as all the others.

use super::server::crypto_provider;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme};
use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use x509_cert::der::Decode;

/// Certificates to trust. An authority's vouches for those that it has signed, and any other only for itself.
#[derive(Debug)]
pub struct Trust {
    authorities: RootCertStore,
    /// Each with a store of itself alone.
    servers: HashMap<Vec<u8>, RootCertStore>,
    /// Those of both kinds.
    given: HashSet<Vec<u8>>,
    /// Whether one of those is believed under any name.
    is_pinned: bool,
    algorithms: WebPkiSupportedAlgorithms,
}

impl Default for Trust {
    fn default() -> Self {
        let algorithms = crypto_provider().signature_verification_algorithms;
        Self {
            authorities: RootCertStore::empty(),
            servers: HashMap::new(),
            given: HashSet::new(),
            is_pinned: false,
            algorithms,
        }
    }
}

impl Trust {
    pub(crate) fn add(&mut self, certificate: CertificateDer) -> Result<(), Error> {
        self.given.insert(certificate.to_vec());
        if is_authority(&certificate) == Some(true) {
            return self.authorities.add(certificate);
        }
        self.servers.entry(certificate.to_vec()).or_insert_with(RootCertStore::empty).add(certificate)
    }

    /// The same for a client that reaches the holder of one of these certificates under another name, as on loopback.
    pub fn pinned(self) -> Self {
        Self { is_pinned: true, ..self }
    }

    /// The settings of a client that trusts only these.
    pub fn into_client(self) -> ClientConfig {
        ClientConfig::builder_with_provider(crypto_provider())
            .with_safe_default_protocol_versions()
            .expect("the provider has the default versions")
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(self))
            .with_no_client_auth()
    }
}

impl ServerCertVerifier for Trust {
    fn verify_server_cert(
        &self,
        shown: &CertificateDer,
        intermediates: &[CertificateDer],
        name: &ServerName,
        _ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        if self.is_pinned && self.given.contains(shown.as_ref()) {
            return Ok(ServerCertVerified::assertion());
        }
        // A host without a clock battery boots in 1970. That a certificate has yet to begin protects nobody, but its end does.
        let now = intermediates.iter().chain([shown]).filter_map(beginning_of).fold(now, UnixTime::max);
        let anchors = self.servers.get(shown.as_ref()).unwrap_or(&self.authorities);
        let check = |anchors| {
            let shown = ParsedCertificate::try_from(shown)?;
            verify_server_cert_signed_by_trust_anchor(
                &shown,
                anchors,
                intermediates,
                now,
                self.algorithms.all,
            )?;
            verify_server_name(&shown, name)
        };
        // A file may hold a whole chain: a server's certificate, and the authority that signed it.
        check(anchors).or_else(|error| check(&self.authorities).or(Err(error)))?;
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        shown: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls12_signature(message, shown, signature, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        shown: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature(message, shown, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}

fn beginning_of(certificate: &CertificateDer) -> Option<UnixTime> {
    let validity = x509_cert::Certificate::from_der(certificate).ok()?.tbs_certificate.validity;
    Some(UnixTime::since_unix_epoch(validity.not_before.to_unix_duration()))
}

/// What its basic constraints say, if it has any (RFC 5280, 4.1 and 4.2.1.9).
fn is_authority(certificate: &[u8]) -> Option<bool> {
    const EXTENSIONS: u8 = 0xa3;
    const BASIC_CONSTRAINTS: (u8, &[u8]) = (0x06, &[0x55, 0x1d, 0x13]);
    const TRUE: (u8, &[u8]) = (0x01, &[0xff]);
    let first = |bytes| elements(bytes).next();
    let signed = first(first(certificate)?.1)?.1;
    let extensions = first(elements(signed).find(|(tag, _)| *tag == EXTENSIONS)?.1)?.1;
    let constraints = elements(extensions).find(|(_, fields)| first(fields) == Some(BASIC_CONSTRAINTS))?.1;
    Some(first(first(elements(constraints).last()?.1)?.1)? == TRUE)
}

/// The tag and the content of each DER element in a run of them.
fn elements(mut bytes: &[u8]) -> impl Iterator<Item = (u8, &[u8])> {
    std::iter::from_fn(move || {
        let (&[tag, size], rest) = bytes.split_first_chunk()?;
        let (digits, rest) = rest.split_at_checked(usize::from(size.saturating_sub(0x80)))?;
        let long = digits.iter().fold(0, |length, &digit| length << 8 | usize::from(digit));
        let (content, rest) = rest.split_at_checked(if size < 0x80 { size.into() } else { long })?;
        bytes = rest;
        Some((tag, content))
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use rcgen::{BasicConstraints, CertificateParams, IsCa, Issuer, KeyPair};

    #[test]
    fn a_clock_in_1970_refuses_no_certificate_but_a_right_one_refuses_an_old_one() {
        let (key, mut authority) = (KeyPair::generate().unwrap(), CertificateParams::default());
        authority.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        let mut ash = CertificateParams::new(["ash".to_owned()]).unwrap();
        (ash.not_before, ash.not_after) =
            (rcgen::date_time_ymd(2020, 1, 1), rcgen::date_time_ymd(2021, 1, 1));
        let (own, root) = (ash.self_signed(&key).unwrap(), authority.self_signed(&key).unwrap());
        let signed = ash.signed_by(&KeyPair::generate().unwrap(), &Issuer::new(authority, key)).unwrap();
        for (trusted, shown) in [(&own, &own), (&root, &signed)] {
            let mut trust = Trust::default();
            trust.add(trusted.der().clone()).unwrap();
            let passes = |unix_s| {
                let now = UnixTime::since_unix_epoch(std::time::Duration::from_secs(unix_s));
                trust.verify_server_cert(shown.der(), &[], &"ash".try_into().unwrap(), &[], now).is_ok()
            };
            assert_eq!([600, 1_600_000_000, 1_800_000_000].map(passes), [true, true, false]);
        }
    }

    #[test]
    fn only_an_authority_vouches_for_others() {
        for is_ca in [IsCa::NoCa, IsCa::ExplicitNoCa, IsCa::Ca(BasicConstraints::Unconstrained)] {
            let [mut ash, elm] =
                ["ash", "elm"].map(|name| CertificateParams::new([name.to_owned()]).unwrap());
            let is_authority = matches!(is_ca, IsCa::Ca(_));
            ash.is_ca = is_ca;
            let key = KeyPair::generate().unwrap();
            let own = ash.self_signed(&key).unwrap();
            let signed = elm.signed_by(&KeyPair::generate().unwrap(), &Issuer::new(ash, key)).unwrap();
            let mut trust = Trust::default();
            trust.add(own.der().clone()).unwrap();
            let passes = |shown: &rcgen::Certificate, name: &str| {
                let (name, chain) = (name.try_into().unwrap(), [own.der().clone()]);
                trust.verify_server_cert(shown.der(), &chain, &name, &[], UnixTime::now()).is_ok()
            };
            assert_eq!(passes(&signed, "elm"), is_authority);
            assert!(is_authority || passes(&own, "ash"));
            assert!(!passes(&own, "elm") && !passes(&signed, "ash"));
        }
    }
}
