//! Describes an object to an operator, as it is stored: no application code runs, and nothing is migrated.

use bytes::Bytes;
use vatline_model::{ClassId, Reference, decode_counter};
use vatline_value::Writer;

use super::{Runner, Step};
use crate::layout::{self, Descriptor, HEADER_COLUMN};

impl Runner<'_> {
    /// Returns `{ class, version, deploy, fields }`. A `Counter` is `{ type, value, min?, max? }`, and a collection is
    /// `{ type, size }`.
    pub(super) fn inspect_object(&self, target: &Reference) -> Step<Bytes> {
        let row = self.turn().read_row(&layout::get_object_row(target))?;
        let header = self.decode_header(target, row.get_column(HEADER_COLUMN))?;
        let class = self.application.get_class(ClassId(header.class_id));
        let mut writer = Writer::new();
        writer.write_object_header(4);
        writer.write_string("class");
        writer.write_string(class.map_or("(unknown)", |class| &class.name));
        for (name, integer) in [("version", header.version), ("deploy", header.deploy.0)] {
            writer.write_string(name);
            writer.write_integer(integer.into());
        }
        let list_fields = || row.columns().filter(|(column, _)| layout::is_field_column(column));
        writer.write_string("fields");
        writer.write_object_header(list_fields().count());
        for (column, cell) in list_fields() {
            writer.write_string(column);
            match Descriptor::decode(cell) {
                Some(descriptor) => {
                    let count = decode_counter(row.get_column(&layout::get_counter_column(&column.into())));
                    write_attachment(&mut writer, descriptor, count);
                }
                None => writer.write_encoded(cell),
            }
        }
        Ok(writer.finish())
    }
}

fn write_attachment(writer: &mut Writer, descriptor: Descriptor, count: i64) {
    let properties = match descriptor {
        Descriptor::Counter { min, max } => vec![("value", Some(count)), ("min", min), ("max", max)],
        Descriptor::Map(_) | Descriptor::List(_) => vec![("size", Some(count))],
    };
    let properties: Vec<_> = properties.into_iter().filter_map(|(name, integer)| Some((name, integer?))).collect();
    writer.write_object_header(1 + properties.len());
    writer.write_string("type");
    writer.write_string(descriptor.get_type_name());
    for (name, integer) in properties {
        writer.write_string(name);
        writer.write_integer(integer);
    }
}
