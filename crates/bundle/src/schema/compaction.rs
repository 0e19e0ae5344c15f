//! Bounds the size of a [`MessageHistory`]. Each step only makes later deploys and deliveries stricter.

use super::{CURSOR_CLASS_NAME, EarlierSignature, MessageHistory, Signature, ValueType};
use crate::{Bundle, Guard, compute_class_id};

/// The size above which the oldest signatures are merged with their successors, or forgotten.
pub(super) const MAX_HISTORY_BYTES: usize = 1 << 20;
pub(super) const FORGOTTEN_MISREADING: &str =
    "follows so many changes of the method that its earlier parameters are unknown";
/// The only guard of a forgotten signature.
const FORGOTTEN_GUARD: Guard = Guard::Opaque(0);

impl EarlierSignature {
    pub(super) fn is_forgotten(&self) -> bool {
        self.signature.arguments.guards == [FORGOTTEN_GUARD]
    }

    fn count_bytes(&self) -> usize {
        let mut encoded = Vec::new();
        ciborium::into_writer(self, &mut encoded).expect("writing to a vector cannot fail");
        encoded.len()
    }

    fn forget_parameters(&mut self) {
        self.signature = Signature { parameter_names: Vec::new(), arguments: ValueType::new(vec![FORGOTTEN_GUARD]) };
        (self.is_drained, self.misreading) = (true, Some(FORGOTTEN_MISREADING.into()));
    }
}

impl MessageHistory {
    /// Reduces the history of `bundle` to `max_bytes`, as far as that is safe. Its signatures must have been closed.
    ///
    /// Each successor of a signature that is not drained has widened it, so its messages also have the next one. A drained
    /// signature serves only dead letters, which fail for good once it is forgotten, so those are reduced last.
    pub(super) fn compact_signatures(&mut self, bundle: &Bundle, max_bytes: usize) {
        let mut byte_count: usize = self.signatures.iter().map(EarlierSignature::count_bytes).sum();
        for is_forgetting in [false, true] {
            let mut index = 0;
            while byte_count > max_bytes && index < self.signatures.len() {
                let (earlier, later) = self.signatures[index..].split_first_mut().expect("the index is in range");
                let is_obsolete = earlier.is_drained || bundle.get_class(earlier.messages.class).is_none();
                // The history of this class shows which deploys made reservations.
                if is_obsolete != is_forgetting || earlier.messages.class == compute_class_id(CURSOR_CLASS_NAME) {
                    index += 1;
                    continue;
                }
                byte_count -= earlier.count_bytes();
                if is_forgetting {
                    earlier.forget_parameters();
                }
                let successor = later.iter_mut().find(|other| {
                    other.messages.class == earlier.messages.class && other.messages.method == earlier.messages.method
                });
                let is_merged = match successor {
                    None => !is_forgetting,
                    Some(successor) if successor.is_drained == is_forgetting => {
                        byte_count = byte_count.saturating_sub(successor.count_bytes());
                        successor.messages.deploys =
                            *earlier.messages.deploys.start()..=*successor.messages.deploys.end();
                        if is_forgetting {
                            successor.forget_parameters();
                        }
                        byte_count += successor.count_bytes();
                        true
                    }
                    Some(_) => false,
                };
                if is_merged {
                    self.signatures.remove(index);
                } else {
                    byte_count += earlier.count_bytes();
                    index += 1;
                }
            }
        }
    }
}
