//! Cancellable timers. The id of one is meaningful only to the object that has set it, so it is no capability.

use vatline_bundle::{RESERVATION_METHOD, ReservationOwner, compute_class_id};
use vatline_model::{ErrorCode, FacetId, Message, Reference};

use super::{Runner, Step, races::Access, scheduler::Operation, tables::Delivery};
use crate::{
    layout::{self, VALUE_COLUMN},
    quickjs::{JsResult, Kind, Value},
};

impl Runner<'_> {
    /// Implements `sendLater(ref, delayMs)`.
    pub(super) fn create_timer_sender(&self, target: &Value, delay_ms: &Value) -> JsResult<Value> {
        let target = self.require_target(target, "sendLater")?;
        self.add_sender(
            target,
            Delivery::Message { delay_ms: self.parse_delay(delay_ms, "sendLater")?, is_cancellable: true },
        )
    }

    /// Returns the id of the timer.
    pub(super) fn set_timer(&self, owner: &Reference, message: Message, delay_ms: u64) -> JsResult<Value> {
        let message = if message.method == RESERVATION_METHOD { self.convert_reservation(message)? } else { message };
        // With the id of a facet, it needs no location of its own in the check for races.
        let id = layout::create_facet_id(self.id_generator.generate_bytes(), true);
        if !self.omit_write() {
            self.turn().set_cancellable_timer(&layout::get_timer_handle(owner, id), message, delay_ms);
        }
        self.context.new_string(format!("timer_{:016x}", id.number))
    }

    /// Returns the message by which a deploy finds the reservation that `request` describes. See [`RESERVATION_METHOD`].
    fn convert_reservation(&self, request: Message) -> JsResult<Message> {
        let arguments = self.decode_value(&request.arguments)?;
        let (receiver, method) = (arguments.get_element(0)?, arguments.get_element(1)?);
        let (owner, class) = if matches!(receiver.get_kind(), Kind::String) {
            (ReservationOwner::Job, compute_class_id(&receiver.to_text()?))
        } else {
            let class = self.require_target(&receiver, "replyTo")?.class;
            let receiver_class = self.application.get_class(class).ok_or_else(|| {
                self.fail_unless_outdated(
                    ErrorCode::MethodNotAllowed,
                    "a deploy has removed the class of replyTo".into(),
                )
            })?;
            self.find_method(receiver_class, method.to_atom()?.as_atom())?;
            (ReservationOwner::Task, class)
        };
        let (target, method) = (Reference { class, ..request.target }, owner.format_timer_method(&method.to_text()?));
        Ok(Message { target, method, ..request })
    }

    /// Implements `cancelTimer(id)`.
    pub(super) fn prepare_cancellation(&self, id: &Value) -> JsResult<Operation> {
        self.require_writable(|| "cancel a timer".into())?;
        let text = if matches!(id.get_kind(), Kind::String) { id.to_text()? } else { String::new() };
        let number = text.strip_prefix("timer_").and_then(|digits| u64::from_str_radix(digits, 16).ok());
        let id = number.and_then(|number| FacetId::from_bits(number.into()));
        let id =
            id.ok_or_else(|| self.fail(ErrorCode::InvalidArgument, "cancelTimer: expected an id from sendLater"))?;
        Ok(Operation::CancelTimer { owner: self.get_current_frame()?.instance.reference, id })
    }

    pub(super) fn cancel_timer(&self, owner: &Reference, id: FacetId) -> Step<Value> {
        let handle = layout::get_timer_handle(owner, id);
        self.record_status_access(Access::Write, owner, Some(id));
        let is_pending = self.turn().read_cell(&handle, VALUE_COLUMN)?.is_some();
        if is_pending {
            self.charge_write(handle.key.len())?;
            self.turn().delete_row(&handle);
        }
        Ok(self.context.new_boolean(is_pending))
    }
}
