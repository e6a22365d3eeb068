//! Mutual TLS as IEEE 2030.5 has it: version 1.2, AES in CCM-8, and keys on P-256.
//!
//! The register names each client by the hash of its certificate, so no authority needs to vouch for it. A client must only
//! show that it has that certificate's key. rustls's own reader of certificates is not used, since it refuses the critical
//! extensions that the standard prescribes.

use super::ccm;
use crate::{Bundle, BundleError, http};
use feederwide_csip::Lfdi;
use ring::digest::{SHA256, digest};
use ring::signature::{ECDSA_P256_SHA256_ASN1, UnparsedPublicKey};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::cipher_suite::TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256;
use rustls::crypto::ring::kx_group::SECP256R1;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::version::TLS12;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, ServerConfig,
    SignatureScheme,
};
use std::sync::Arc;
use tokio_rustls::{TlsAcceptor, TlsConnector};
use x509_cert::der::Decode;

const SCHEME: SignatureScheme = SignatureScheme::ECDSA_NISTP256_SHA256;

pub(super) fn lfdi_of(certificate: &CertificateDer) -> Lfdi {
    Lfdi(*digest(&SHA256, certificate).as_ref().first_chunk().expect("the hash has 256 bits"))
}

fn public_key_of(certificate: &CertificateDer) -> Option<Vec<u8>> {
    let signed = x509_cert::Certificate::from_der(certificate).ok()?.tbs_certificate;
    Some(signed.subject_public_key_info.subject_public_key.as_bytes()?.into())
}

/// A node's certificate and key, which it shows both as a server and when it notifies.
#[derive(Clone)]
pub(crate) struct Identity {
    own: Arc<SingleCertAndKey>,
    provider: Arc<CryptoProvider>,
}

impl Identity {
    /// Nothing if the node has no device that needs it.
    pub fn read(bundle: &Bundle) -> Result<Option<Self>, BundleError> {
        let Some(config) = bundle.config.csip() else { return Ok(None) };
        let (chain_path, key_path) = (bundle.resolve(&config.certificate), bundle.resolve(&config.key));
        let (chain, key) = http::read_identity(&chain_path, &key_path)?;
        // Newer releases of OpenSSL offer the standard's suite only at their lowest level of security, for its short tag.
        let (cipher_suites, kx_groups) =
            (vec![ccm::suite(), TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256], vec![SECP256R1]);
        let provider = CryptoProvider { cipher_suites, kx_groups, ..(*http::crypto_provider()).clone() };
        let key = provider
            .key_provider
            .load_private_key(key)
            .ok()
            .filter(|key| key.choose_scheme(&[SCHEME]).is_some());
        let key =
            key.ok_or_else(|| BundleError::new(&key_path, "IEEE 2030.5 needs a key on the curve P-256"))?;
        let keys = key.public_key().zip(chain.first().and_then(public_key_of));
        if keys.is_none_or(|(own, certified)| !own.ends_with(&certified)) {
            let problem =
                format!("it does not begin with a certificate for the key in {}", key_path.display());
            return Err(BundleError::new(chain_path, problem));
        }
        Ok(Some(Self { own: Arc::new(CertifiedKey::new(chain, key).into()), provider: provider.into() }))
    }

    /// It lets any client in that has a certificate, so that a stranger can be told why it is refused.
    pub(super) fn acceptor(&self) -> TlsAcceptor {
        let config = ServerConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&TLS12])
            .expect("the suite is of that version")
            .with_client_cert_verifier(Arc::new(Client(None)))
            .with_cert_resolver(self.own.clone());
        Arc::new(config).into()
    }

    /// It speaks only to this client.
    pub(super) fn connector(&self, lfdi: Lfdi) -> TlsConnector {
        let config = ClientConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&TLS12])
            .expect("the suite is of that version")
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(Client(Some(lfdi))))
            .with_client_cert_resolver(self.own.clone());
        Arc::new(config).into()
    }
}

/// The other end. It is known beforehand if the node connects to it.
#[derive(Debug)]
struct Client(Option<Lfdi>);

type Verified = Result<HandshakeSignatureValid, Error>;

fn verify(message: &[u8], certificate: &CertificateDer, signed: &DigitallySignedStruct) -> Verified {
    let key = public_key_of(certificate).ok_or(CertificateError::BadEncoding)?;
    let is_valid = signed.scheme == SCHEME
        && UnparsedPublicKey::new(&ECDSA_P256_SHA256_ASN1, key).verify(message, signed.signature()).is_ok();
    is_valid.then(HandshakeSignatureValid::assertion).ok_or(CertificateError::BadSignature.into())
}

/// Its beginning does not count: the register has named it since, and a host whose clock is behind must still serve caps.
fn check_date(certificate: &CertificateDer, now: UnixTime) -> Result<(), CertificateError> {
    let parsed = x509_cert::Certificate::from_der(certificate).map_err(|_| CertificateError::BadEncoding)?;
    let end = parsed.tbs_certificate.validity.not_after.to_unix_duration();
    if now.as_secs() > end.as_secs() { Err(CertificateError::Expired) } else { Ok(()) }
}

impl ClientCertVerifier for Client {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer,
        _: &[CertificateDer],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        check_date(certificate, now)?;
        Ok(ClientCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        of: &CertificateDer,
        by: &DigitallySignedStruct,
    ) -> Verified {
        verify(message, of, by)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        of: &CertificateDer,
        by: &DigitallySignedStruct,
    ) -> Verified {
        verify(message, of, by)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SCHEME]
    }
}

impl ServerCertVerifier for Client {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        check_date(certificate, now)?;
        let is_expected = self.0 == Some(lfdi_of(certificate));
        is_expected
            .then(ServerCertVerified::assertion)
            .ok_or(Error::General("it has another certificate".into()))
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        of: &CertificateDer,
        by: &DigitallySignedStruct,
    ) -> Verified {
        verify(message, of, by)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        of: &CertificateDer,
        by: &DigitallySignedStruct,
    ) -> Verified {
        verify(message, of, by)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SCHEME]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Identity {
        pub(crate) fn self_signed() -> Self {
            let (own, provider) = (rcgen::generate_simple_self_signed([]).unwrap(), http::crypto_provider());
            let key = own.signing_key.serialize_der().try_into().unwrap();
            let own = CertifiedKey::from_der(vec![own.cert.der().clone()], key, &provider).unwrap();
            Self { own: Arc::new(own.into()), provider }
        }
    }

    #[test]
    fn a_client_s_certificate_works_until_its_date() {
        let now = UnixTime::since_unix_epoch(std::time::Duration::from_secs(1_800_000_000));
        let taken = [2000, 2030, 9999].map(|year| {
            let mut draft = rcgen::CertificateParams::default();
            draft.not_after = rcgen::date_time_ymd(year, 12, 31);
            let certificate = draft.self_signed(&rcgen::KeyPair::generate().unwrap()).unwrap();
            let (der, name) = (certificate.der(), ServerName::try_from("client").unwrap());
            let as_server = Client(Some(lfdi_of(der))).verify_server_cert(der, &[], &name, &[], now);
            [Client(None).verify_client_cert(der, &[], now).is_ok(), as_server.is_ok()]
        });
        assert_eq!(taken, [[false; 2], [true; 2], [true; 2]], "an expired certificate is taken");
    }
}
