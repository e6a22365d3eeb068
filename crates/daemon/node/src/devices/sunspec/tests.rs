//! The driver against a device of model 704 that is nothing but its registers.

use super::*;
use feederwide_model::{DeviceId, DeviceKind};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

const DEVICE: Device = Device {
    id: DeviceId(0),
    kind: DeviceKind::Solar,
    s_max_mva: 1.0,
    q_per_p: None,
    cost_p: 0.0,
    cost_pp: 0.0,
    cost_qq: 0.0,
    fallback_mw: None,
};

/// Serves Modbus TCP. `respond` gets each request from its function code on, and may stay silent.
async fn unit(mut respond: impl FnMut(&[u8]) -> Option<Vec<u8>> + Send + 'static) -> SunSpecUnit {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            let mut header = [0; 7];
            while stream.read_exact(&mut header).await.is_ok() {
                let mut request = vec![0; usize::from(header[5]) - 1];
                stream.read_exact(&mut request).await.unwrap();
                let Some(response) = respond(&request) else { continue };
                header[5] = response.len() as u8 + 1;
                stream.write_all(&[&header[..], &response].concat()).await.unwrap();
            }
        }
    });
    SunSpecUnit { device: DEVICE.id, address, unit: 1 }
}

#[tokio::test]
async fn a_silent_device_costs_one_timeout() {
    let (asked, requests) = mpsc::unbounded_channel();
    let unit = unit(move |_| asked.send(()).ok().and(None)).await;
    assert!(answer(&mut None, unit, &DEVICE, Request::Read).await.is_err());
    assert_eq!(requests.len(), 1);
}
