//! `TLS_ECDHE_ECDSA_WITH_AES_128_CCM_8` (RFC 7251), which IEEE 2030.5 requires and rustls lacks.
//!
//! It differs from the suite with GCM only in the cipher of its records, which comes from the crate `ccm`. Each record is an
//! explicit nonce, the ciphertext and a tag (RFC 6655).

use aes::Aes128;
use ccm::aead::{AeadInPlace, KeyInit};
use ccm::consts::{U8, U12};
use rustls::crypto::cipher::{
    AeadKey, InboundOpaqueMessage, InboundPlainMessage, KeyBlockShape, MessageDecrypter, MessageEncrypter,
    OutboundOpaqueMessage, OutboundPlainMessage, PrefixedPayload, Tls12AeadAlgorithm,
    UnsupportedOperationError, make_tls12_aad,
};
use rustls::crypto::ring::cipher_suite::TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256;
use rustls::{
    CipherSuite, CipherSuiteCommon, ConnectionTrafficSecrets, Error, SupportedCipherSuite, Tls12CipherSuite,
};
use std::sync::LazyLock;

const SALT_BYTES: usize = 4;
const EXPLICIT_BYTES: usize = 8;
const TAG_BYTES: usize = 8;
const PLAINTEXT_BYTES_MAX: usize = 1 << 14;

pub(super) fn suite() -> SupportedCipherSuite {
    static SUITE: LazyLock<Tls12CipherSuite> = LazyLock::new(|| {
        let SupportedCipherSuite::Tls12(gcm) = TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256 else {
            unreachable!("it is a suite of TLS 1.2")
        };
        // CCM uses AES twice for each block, so a key may protect only half as many records.
        let confidentiality_limit = gcm.common.confidentiality_limit / 2;
        let suite = CipherSuite::TLS_ECDHE_ECDSA_WITH_AES_128_CCM_8;
        let common = CipherSuiteCommon { suite, confidentiality_limit, ..gcm.common };
        Tls12CipherSuite { common, aead_alg: &Ccm8, ..*gcm }
    });
    SupportedCipherSuite::Tls12(&SUITE)
}

struct Ccm8;

impl Tls12AeadAlgorithm for Ccm8 {
    fn encrypter(&self, key: AeadKey, salt: &[u8], _: &[u8]) -> Box<dyn MessageEncrypter> {
        Box::new(Records::new(&key, salt))
    }

    fn decrypter(&self, key: AeadKey, salt: &[u8]) -> Box<dyn MessageDecrypter> {
        Box::new(Records::new(&key, salt))
    }

    fn key_block_shape(&self) -> KeyBlockShape {
        KeyBlockShape { enc_key_len: 16, fixed_iv_len: SALT_BYTES, explicit_nonce_len: 0 }
    }

    fn extract_keys(
        &self,
        _: AeadKey,
        _: &[u8],
        _: &[u8],
    ) -> Result<ConnectionTrafficSecrets, UnsupportedOperationError> {
        Err(UnsupportedOperationError)
    }
}

/// Those of one direction. The explicit part of a nonce that we send is the record's number, so none is used twice.
struct Records {
    cipher: ccm::Ccm<Aes128, U8, U12>,
    salt: Vec<u8>,
}

impl Records {
    fn new(key: &AeadKey, salt: &[u8]) -> Self {
        Self { cipher: KeyInit::new(key.as_ref().into()), salt: salt.into() }
    }

    fn nonce(&self, explicit: [u8; EXPLICIT_BYTES]) -> ccm::Nonce<U12> {
        self.salt.iter().copied().chain(explicit).collect()
    }
}

impl MessageEncrypter for Records {
    fn encrypt(
        &mut self,
        plain: OutboundPlainMessage<'_>,
        number: u64,
    ) -> Result<OutboundOpaqueMessage, Error> {
        let (explicit, length) = (number.to_be_bytes(), plain.payload.len());
        let mut record = PrefixedPayload::with_capacity(self.encrypted_payload_len(length));
        record.extend_from_slice(&explicit);
        record.extend_from_chunks(&plain.payload);
        let (header, text) = (
            make_tls12_aad(number, plain.typ, plain.version, length),
            &mut record.as_mut()[EXPLICIT_BYTES..],
        );
        let tag = self.cipher.encrypt_in_place_detached(&self.nonce(explicit), &header, text);
        record.extend_from_slice(&tag.map_err(|_| Error::EncryptError)?);
        Ok(OutboundOpaqueMessage::new(plain.typ, plain.version, record))
    }

    fn encrypted_payload_len(&self, length: usize) -> usize {
        EXPLICIT_BYTES + length + TAG_BYTES
    }
}

impl MessageDecrypter for Records {
    fn decrypt<'a>(
        &mut self,
        mut record: InboundOpaqueMessage<'a>,
        number: u64,
    ) -> Result<InboundPlainMessage<'a>, Error> {
        let (explicit, rest) = record.payload.split_first_chunk_mut().ok_or(Error::DecryptError)?;
        let (text, tag) = rest.split_last_chunk_mut::<TAG_BYTES>().ok_or(Error::DecryptError)?;
        let length = text.len();
        if length > PLAINTEXT_BYTES_MAX {
            return Err(Error::PeerSentOversizedRecord);
        }
        let header = make_tls12_aad(number, record.typ, record.version, length);
        let opened =
            self.cipher.decrypt_in_place_detached(&self.nonce(*explicit), &header, text, &(*tag).into());
        opened.map_err(|_| Error::DecryptError)?;
        Ok(record.into_plain_message_range(EXPLICIT_BYTES..EXPLICIT_BYTES + length))
    }
}
