//! One client's requests. A server knows of no other device, so it can tell of none.

use crate::end_device::SUPERVISOR_TIME;
use crate::end_device::Source;
use crate::inbound::{
    self, ConnectionPoint, ControlResponse, MeterReadings, SubscriptionRequest, UsagePoint, parse,
};
use crate::nameplate::{Nameplate, exponent_for};
use crate::outbound::{Page, Resources, control_id, error_xml, xml};
use crate::place::{Kept, Place};
use crate::refusal::{Refusal, plain};
use crate::schedule::seconds;
use crate::subscriptions::{Subscription, Topic};
use crate::{EndDevice, Lfdi, Notification, Offer};
use feederwide_model::Instant;
use http::header::{ALLOW, CONTENT_TYPE, LOCATION};
use http::{Method, Request, Response, StatusCode};
use sep2_common::packages::der::{DERControlList, DefaultDERControl};
use std::collections::BTreeMap;
use std::net::IpAddr;

/// Of every body.
pub const MEDIA_TYPE: &str = "application/sep+xml";

/// No request has a longer body.
pub const BODY_BYTES_MAX: usize = 64 * 1024;

/// Likewise one that is kept, to be read back.
const KEPT_BYTES_MAX: usize = 8 * 1024;

enum Reply {
    Document(String),
    /// The resource at this path is new, or has been changed.
    Stored {
        path: String,
        is_new: bool,
    },
    Done(StatusCode),
    Allows(&'static str),
}

/// The resources of one client.
pub struct Server {
    /// The supervisor's side.
    pub device: EndDevice,
    lfdi: Lfdi,
    kept: BTreeMap<Kept, String>,
    subscriptions: BTreeMap<Topic, Subscription>,
    opened_s: i64,
    /// The first request for a default control that is withheld waits until then.
    refuses_default_from: Option<Instant>,
    /// The newest curve when the client last began to fetch their list, and that time.
    listed_curve: Option<(Option<u64>, Instant)>,
}

impl Server {
    /// For the client whose certificate has this `lfdi`.
    pub fn new(device: EndDevice, lfdi: Lfdi, now: Instant) -> Self {
        let opened_s = seconds(device.time(now));
        Self {
            device,
            lfdi,
            kept: BTreeMap::new(),
            subscriptions: BTreeMap::new(),
            opened_s,
            refuses_default_from: None,
            listed_curve: None,
        }
    }

    /// The answer to anything from a client that has no server here.
    pub fn refuse_stranger(lfdi: Lfdi) -> Response<String> {
        respond(Err(Refusal::new(
            StatusCode::FORBIDDEN,
            format!("this node does not serve the LFDI {lfdi} now"),
        )))
    }

    /// Whether a request has given ratings, or may have begun or ended a fault. Those are sent only once, so hold a confirmation back until the device
    /// [is known from](EndDevice::is_known_from) what is on the disk.
    pub fn needs_saving<B>(&self, request: &Request<B>) -> bool {
        let place = Place::at(request.uri().path(), self.lfdi);
        request.method() == Method::PUT
            && match place {
                Some(Place::Kept(Kept::Capabilities | Kept::Settings)) => true,
                Some(Place::Kept(Kept::Status)) => self.device.condition.has_been_out,
                _ => false,
            }
    }

    /// The answer in its place, if they cannot be saved.
    pub fn refuse_unsaved() -> Response<String> {
        respond(Err(Refusal::new(StatusCode::SERVICE_UNAVAILABLE, "this node cannot save it now")))
    }

    /// Notes that a request has come, and returns when to [`answer`](Self::answer) it.
    pub fn answer_at<B>(&mut self, request: &Request<B>, now: Instant) -> Instant {
        match Place::at(request.uri().path(), self.lfdi).filter(|_| request.method() == Method::GET) {
            Some(Place::Topic(Topic::Controls)) => self.device.answer_at(now),
            Some(Place::Curves) => self.device.first_answer_at(now),
            Some(Place::Topic(Topic::DefaultControl)) if self.device.withholds_default(now) => {
                now.max(*self.refuses_default_from.get_or_insert(now + SUPERVISOR_TIME))
            }
            _ => now,
        }
    }

    /// Carries out a request from this address. A body that is too long need have only one byte too many.
    pub fn answer(
        &mut self,
        request: &Request<impl AsRef<[u8]>>,
        from: IpAddr,
        now: Instant,
    ) -> Response<String> {
        let (method, uri) = (request.method(), request.uri());
        let reply = Place::at(uri.path(), self.lfdi).ok_or_else(Refusal::not_found).and_then(|place| {
            let body = Some(request.body().as_ref()).filter(|body| body.len() <= BODY_BYTES_MAX);
            let body = body.ok_or_else(|| Refusal::too_long(BODY_BYTES_MAX))?;
            match *method {
                Method::GET | Method::HEAD => self.read(place, Page::of(uri.query())?, now),
                _ => {
                    self.change(request, place, str::from_utf8(body).map_err(Refusal::malformed)?, from, now)
                }
            }
        });
        self.device.mirrors.learn_signs(&self.device.setup.device);
        // A client finds its mirrors gone after each takeover, and that is no fault.
        if let Some(refusal) = reply.as_ref().err().filter(|refusal| refusal.status != StatusCode::NOT_FOUND)
        {
            let request = plain(&format!("{method} {}", uri.path()));
            self.device.complaint =
                Some((format!("Its {request} was refused: {}", plain(&refusal.why)), now));
        }
        respond(reply)
    }

    fn resources(&self, now: Instant) -> Resources {
        let device = &self.device;
        Resources {
            lfdi: self.lfdi,
            kind: device.setup.device.kind,
            exponent: exponent_for(&device.setup.device),
            real: device.real_scale(),
            is_mode_unknown: device.dialect().is_err(),
            reactive: device.dialect().ok().and_then(|dialect| dialect.reactive),
            may_have_curves: device.setup.device.has_curve(),
            has_curves: device.dialect().is_ok_and(|dialect| dialect.has_curves),
            default_limits: device.default_limits(),
            gradient: device.gradient(),
            poll_s: device.setup.poll_rate().as_secs() as u32,
            opened_s: self.opened_s,
            now_s: seconds(device.time(now)),
            offers: device.schedule.offers(now),
            mirrors: device.mirrors.points().len(),
            subscriptions: self.subscriptions.len(),
        }
    }

    fn controls(&mut self, page: Page, now: Instant) -> DERControlList {
        let sent = self.device.fetch_controls(|place, _| page.contains(place), now);
        self.resources(now).controls(&sent)
    }

    fn default_control(&mut self, now: Instant) -> DefaultDERControl {
        let cap_mw = self.device.fetch_default();
        self.resources(now).default_control(cap_mw)
    }

    /// A client may fetch its curves before its controls, and then follow a control without one that has come in between. So
    /// that control waits for its next poll.
    fn has_just_missed_curve(&self, offer: &Offer, now: Instant) -> bool {
        self.device.schedule.unsent() == Some(*offer)
            && self
                .listed_curve
                .is_some_and(|(newest, at)| now < at + SUPERVISOR_TIME && newest < Some(offer.curve_id))
    }

    fn read(&mut self, place: Place, page: Page, now: Instant) -> Result<Reply, Refusal> {
        let mut all = self.resources(now);
        if matches!(place, Place::Topic(Topic::Controls) | Place::ActiveControls) && all.has_curves {
            all.offers.retain(|offer| !self.has_just_missed_curve(offer, now));
        }
        let document = match place {
            Place::Capability => Some(all.capability_xml()),
            Place::Time => Some(xml(&all.time())),
            Place::Topic(Topic::EndDevices) => Some(xml(&all.end_devices(page))),
            Place::EndDevice => Some(xml(&all.end_device())),
            Place::Registration => Some(xml(&all.registration())),
            Place::Topic(Topic::Assignments) => Some(xml(&all.assignments(page))),
            Place::Assignment => Some(xml(&all.assignment())),
            Place::Topic(Topic::Programs) => Some(xml(&all.programs(page))),
            Place::Program => Some(xml(&all.program())),
            Place::Topic(Topic::DefaultControl) if self.device.withholds_default(now) => {
                let why = "this node has yet to learn whether an order holds for the device";
                return Err(Refusal::new(StatusCode::SERVICE_UNAVAILABLE, why));
            }
            Place::Topic(Topic::DefaultControl) => Some(xml(&self.default_control(now))),
            Place::Topic(Topic::Controls) => {
                let wanted = page.cut(&all.offers);
                Some(xml(&all.controls(&self.device.fetch_controls(|_, it| wanted.contains(&it), now))))
            }
            Place::Curves => {
                if page.contains(0) {
                    self.listed_curve = Some((all.curved().first().map(|offer| offer.curve_id), now));
                }
                Some(xml(&all.curves(page)))
            }
            Place::Curve(id) => {
                all.curved().iter().find(|it| it.curve_id == id).map(|it| xml(&all.curve(it)))
            }
            Place::ActiveControls => {
                let wanted = page.cut(all.active());
                Some(xml(&all.active_controls(&self.device.fetch_controls(|_, it| wanted.contains(it), now))))
            }
            Place::Control(id) => self
                .device
                .fetch_controls(|_, offer| offer.id == id, now)
                .first()
                .map(|it| xml(&all.control(it))),
            Place::Responses => return Ok(Reply::Allows("POST")),
            Place::Ders => Some(xml(&all.ders(page))),
            Place::Der => Some(xml(&all.der())),
            Place::Kept(kept) => self.kept.get(&kept).cloned(),
            Place::Mirrors => Some(all.mirrors_xml(page.cut(self.device.mirrors.points()))),
            Place::Mirror(mrid) => {
                self.device.mirrors.points().find(|it| it.mrid == mrid).map(UsagePoint::xml)
            }
            Place::Subscriptions => Some(xml(&all.subscriptions(page.cut(&self.subscriptions)))),
            Place::Subscription(topic) => {
                self.subscriptions.get(&topic).map(|it| xml(&all.subscription(topic, it)))
            }
        };
        document.map(Reply::Document).ok_or_else(Refusal::not_found)
    }

    fn change(
        &mut self,
        request: &Request<impl Sized>,
        place: Place,
        body: &str,
        from: IpAddr,
        now: Instant,
    ) -> Result<Reply, Refusal> {
        let found = |is_found: bool| is_found.then_some(()).ok_or_else(Refusal::not_found);
        match (request.method().as_str(), place) {
            ("POST", Place::Responses) => return self.take_response(body, now),
            ("POST", Place::Mirrors) => return self.describe_mirror(parse(body, "MirrorUsagePoint")?, now),
            ("POST", Place::Subscriptions) | ("PUT", Place::Subscription(_)) => {
                return self.subscribe(&parse(body, "Subscription")?, from, now);
            }
            ("POST", Place::Topic(Topic::EndDevices)) => {
                return Err(Refusal::new(
                    StatusCode::FORBIDDEN,
                    "devices are registered by the utility, as this one is",
                ));
            }
            ("PUT", Place::Kept(kept)) => {
                let path = request.uri().path();
                let document = inbound::with_href(body, path)?;
                self.take_kept(kept, body, now)?;
                return Ok(Reply::Stored {
                    path: path.into(),
                    is_new: self.kept.insert(kept, document).is_none(),
                });
            }
            ("POST", Place::Mirror(mrid)) => {
                let meters = match inbound::root_of(body)?.as_str() {
                    root @ "MirrorMeterReadingList" => parse::<MeterReadings>(body, root)?.meters,
                    _ => vec![parse(body, "MirrorMeterReading")?],
                };
                self.device.mirrors.post(mrid, meters, self.device.time(now))?;
            }
            ("DELETE", Place::Mirror(mrid)) => found(self.device.mirrors.remove(mrid))?,
            ("DELETE", Place::Subscription(topic)) => found(self.subscriptions.remove(&topic).is_some())?,
            (_, Place::Responses) => return Ok(Reply::Allows("POST")),
            (_, Place::Kept(_)) => return Ok(Reply::Allows("GET, PUT")),
            (_, Place::Mirrors | Place::Subscriptions) => return Ok(Reply::Allows("GET, POST")),
            (_, Place::Mirror(_)) => return Ok(Reply::Allows("GET, POST, DELETE")),
            (_, Place::Subscription(_)) => return Ok(Reply::Allows("GET, PUT, DELETE")),
            _ => return Ok(Reply::Allows("GET")),
        }
        Ok(Reply::Done(StatusCode::NO_CONTENT))
    }

    fn check_is_own(&self, lfdi: &str) -> Result<(), Refusal> {
        let refusal =
            || Refusal::new(StatusCode::FORBIDDEN, "the LFDI is not that of the client's certificate");
        (lfdi.trim().parse() == Ok(self.lfdi)).then_some(()).ok_or_else(refusal)
    }

    fn take_response(&mut self, body: &str, now: Instant) -> Result<Reply, Refusal> {
        let root = if inbound::root_of(body)? == "Response" { "Response" } else { "DERControlResponse" };
        let response: ControlResponse = parse(body, root)?;
        self.check_is_own(&response.lfdi)?;
        let id = control_id(response.subject).ok_or_else(|| Refusal::invalid("the subject is no control"))?;
        self.device.take_report(id, response.report()?, response.created_date_time, now);
        Ok(Reply::Done(StatusCode::CREATED))
    }

    fn take_kept(&mut self, kept: Kept, body: &str, now: Instant) -> Result<(), Refusal> {
        if body.len() > KEPT_BYTES_MAX {
            return Err(Refusal::too_long(KEPT_BYTES_MAX));
        }
        let device = &mut self.device;
        match kept {
            Kept::Capabilities => {
                let rated = Some(parse::<inbound::Capabilities>(body, "DERCapability")?.into());
                device.set_nameplate(Nameplate { rated, ..device.nameplate }, now);
            }
            Kept::Settings => {
                let set = Some(parse::<inbound::Settings>(body, "DERSettings")?.into());
                device.source = Source::Client;
                device.set_nameplate(Nameplate { set, ..device.nameplate }, now);
            }
            Kept::Status => device.condition.take(
                parse(body, "DERStatus")?,
                device.setup.device.kind,
                seconds(device.time(now)),
            ),
            Kept::Availability => drop(parse::<serde::de::IgnoredAny>(body, "DERAvailability")?),
            Kept::ConnectionPoint => parse::<ConnectionPoint>(body, "ConnectionPoint")?.check()?,
        }
        Ok(())
    }

    fn describe_mirror(&mut self, mut point: UsagePoint, now: Instant) -> Result<Reply, Refusal> {
        self.check_is_own(&point.lfdi)?;
        let all = self.resources(now);
        let path = all.path(&format!("/mup/{}", String::from(point.mrid)));
        (point.href, point.lfdi, point.post_rate) = (path.clone(), self.lfdi.to_string(), all.poll_s);
        Ok(Reply::Stored { path, is_new: self.device.mirrors.describe(point, self.device.time(now))? })
    }

    fn subscribe(
        &mut self,
        request: &SubscriptionRequest,
        from: IpAddr,
        now: Instant,
    ) -> Result<Reply, Refusal> {
        let resource = request.subscribed_resource.trim().parse::<http::Uri>().ok();
        let Some(Place::Topic(topic)) = resource.and_then(|uri| Place::at(uri.path(), self.lfdi)) else {
            return Err(Refusal::invalid("this client cannot subscribe to that"));
        };
        // A client that subscribes again after a takeover does not fetch what it has missed.
        let known = (topic < Topic::DefaultControl).then(|| self.edition(topic));
        let mut subscription = Subscription::new(request, from, known)?;
        // The first list must wait for the supervisor, like the answer to a poll.
        if topic == Topic::Controls {
            subscription.retry_at = self.device.answer_at(now);
        }
        let is_new = self.subscriptions.insert(topic, subscription).is_none();
        Ok(Reply::Stored { path: self.resources(now).subscription_path(topic), is_new })
    }

    fn edition(&self, topic: Topic) -> u64 {
        let device = &self.device;
        match topic {
            Topic::Controls => device.schedule.edition,
            Topic::DefaultControl => {
                device.cap(device.default_mw).map_or(u64::MAX, f64::to_bits) ^ (device.rescalings << 40)
            }
            Topic::EndDevices | Topic::Assignments | Topic::Programs => 0,
        }
    }

    /// The next that is due. Send one at a time, and tell [`note_notified`](Self::note_notified) how it went.
    ///
    /// A client that subscribes may stop polling. So it is also sent its controls when a poll is due, to learn that it is there.
    pub fn next_notification(&mut self, now: Instant) -> Option<Notification> {
        let last_poll = self.device.attendance.last_poll;
        let is_poll_due = last_poll.is_none_or(|last| now - last >= self.device.setup.poll_rate());
        let (&topic, subscription) = self.subscriptions.iter().find(|&(&topic, it)| {
            let is_news = it.known != Some(self.edition(topic));
            let is_withheld = topic == Topic::DefaultControl && self.device.withholds_default(now);
            it.retry_at <= now && !is_withheld && (is_news || (topic == Topic::Controls && is_poll_due))
        })?;
        let (Subscription { address, uri, limit, .. }, all) = (subscription.clone(), self.resources(now));
        let body = match topic {
            Topic::Controls => xml(&all.notification(topic, self.controls(Page::first(limit), now))),
            _ => xml(&all.notification(topic, all.default_control(self.device.announce_default()))),
        };
        Some(Notification { address, uri, body, topic, edition: self.edition(topic) })
    }

    /// The client has accepted a notification, or it has failed for this reason.
    pub fn note_notified(&mut self, sent: &Notification, outcome: Result<(), String>, now: Instant) {
        let Some(subscription) = self.subscriptions.get_mut(&sent.topic) else { return };
        if let Err(why) = outcome {
            subscription.retry_at = now + self.device.setup.poll_rate() / 4;
            self.device.complaint =
                Some((format!("A notification to {} failed: {}", sent.address, plain(&why)), now));
            return;
        }
        subscription.known = Some(sent.edition);
        if sent.topic == Topic::Controls {
            self.device.answer_at(now);
        } else if (sent.topic, sent.edition) == (Topic::DefaultControl, self.edition(Topic::DefaultControl)) {
            self.device.fetch_default();
        }
    }
}

fn respond(reply: Result<Reply, Refusal>) -> Response<String> {
    let head = Response::builder();
    let response = match reply {
        Ok(Reply::Document(document)) => head.header(CONTENT_TYPE, MEDIA_TYPE).body(document),
        Ok(Reply::Stored { path, is_new }) => {
            let status = if is_new { StatusCode::CREATED } else { StatusCode::NO_CONTENT };
            head.status(status).header(LOCATION, path).body(String::new())
        }
        Ok(Reply::Done(status)) => head.status(status).body(String::new()),
        Ok(Reply::Allows(methods)) => {
            head.status(StatusCode::METHOD_NOT_ALLOWED).header(ALLOW, methods).body(String::new())
        }
        Err(Refusal { status, reason, why }) => {
            head.status(status).header(CONTENT_TYPE, MEDIA_TYPE).body(error_xml(reason, &plain(&why)))
        }
    };
    response.expect("its headers are our own")
}
