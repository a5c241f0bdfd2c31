//! Gives serde a TOML value in the form that its key wants, where that cannot change the meaning.
//!
//! A number may have quotes and a date or a number may lack them, one item stands for a list of one, the case of a
//! choice does not matter, and neither do spaces around text.

use serde::de::value::{MapDeserializer, SeqDeserializer};
use serde::de::{self, Deserializer, IntoDeserializer, Visitor};
use toml::Spanned;
use toml::de::{DeTable, DeValue};

use crate::wording::Error;

/// A value or a key, and where it starts in the text.
#[derive(Clone, Copy)]
pub enum Value<'a> {
    Item(&'a DeValue<'a>, usize),
    Key(&'a str, usize),
}

impl<'a> Value<'a> {
    pub fn of(value: &'a Spanned<DeValue<'a>>) -> Self {
        Self::Item(value.get_ref(), value.span().start)
    }

    fn quoted(self) -> Option<&'a str> {
        let Self::Item(value, _) = self else { return None };
        value.as_str().map(crate::trim)
    }

    /// An error is at the innermost value that it has passed.
    fn place<T>(self, outcome: Result<T, Error>) -> Result<T, Error> {
        let (Self::Item(_, offset) | Self::Key(_, offset)) = self;
        outcome.map_err(|error| error.at(offset))
    }
}

fn entries<'a>(
    table: &'a DeTable<'a>,
) -> MapDeserializer<'a, impl Iterator<Item = (Value<'a>, Value<'a>)>, Error> {
    let entries = table.iter();
    MapDeserializer::new(
        entries.map(|(key, it)| (Value::Key(key.get_ref(), key.span().start), Value::of(it))),
    )
}

/// Methods that also take their type from text in quotes.
macro_rules! also_in_quotes {
    ($visit:ident: $($method:ident)*) => {$(
        fn $method<V: Visitor<'a>>(self, visitor: V) -> Result<V::Value, Error> {
            match self.quoted().and_then(|text| text.to_ascii_lowercase().parse().ok()) {
                Some(value) => self.place(visitor.$visit(value)),
                None => self.deserialize_any(visitor),
            }
        }
    )*};
}

impl<'a> Deserializer<'a> for Value<'a> {
    type Error = Error;

    fn deserialize_any<V: Visitor<'a>>(self, visitor: V) -> Result<V::Value, Error> {
        let value = match self {
            Self::Key(key, _) => return self.place(visitor.visit_str(key)),
            Self::Item(value, _) => value,
        };
        let too_large = || de::Error::custom("this number is too large");
        self.place(match value {
            DeValue::String(text) => visitor.visit_str(crate::trim(text)),
            DeValue::Integer(number) => match i128::from_str_radix(number.as_str(), number.radix())
            {
                Ok(number) if let Ok(number) = i64::try_from(number) => visitor.visit_i64(number),
                Ok(number) if let Ok(number) = u64::try_from(number) => visitor.visit_u64(number),
                _ => Err(too_large()),
            },
            DeValue::Float(text) => match text.as_str().parse::<f64>() {
                Ok(number) if number.is_infinite() == text.as_str().contains("inf") => {
                    visitor.visit_f64(number)
                }
                _ => Err(too_large()),
            },
            DeValue::Boolean(value) => visitor.visit_bool(*value),
            DeValue::Datetime(date) => visitor.visit_str(&date.to_string()),
            DeValue::Array(items) => {
                SeqDeserializer::new(items.iter().map(Value::of)).deserialize_any(visitor)
            }
            DeValue::Table(table) => entries(table).deserialize_any(visitor),
        })
    }

    fn deserialize_str<V: Visitor<'a>>(self, visitor: V) -> Result<V::Value, Error> {
        match self {
            Self::Item(DeValue::Integer(number), _) if number.radix() == 10 => {
                self.place(visitor.visit_str(number.as_str()))
            }
            _ => self.deserialize_any(visitor),
        }
    }

    fn deserialize_string<V: Visitor<'a>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_str(visitor)
    }

    fn deserialize_seq<V: Visitor<'a>>(self, visitor: V) -> Result<V::Value, Error> {
        match self {
            Self::Item(DeValue::Array(_), _) => self.deserialize_any(visitor),
            _ => SeqDeserializer::new([self].into_iter()).deserialize_any(visitor),
        }
    }

    fn deserialize_enum<V: Visitor<'a>>(
        self,
        _: &'static str,
        choices: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.place(match (self, self.quoted()) {
            (_, Some(text)) => {
                let choice = choices.iter().find(|it| it.eq_ignore_ascii_case(text));
                visitor.visit_enum(choice.map_or(text, |it| it).into_deserializer())
            }
            (Self::Item(DeValue::Table(table), _), _) if table.len() == 1 => {
                visitor.visit_enum(de::value::MapAccessDeserializer::new(entries(table)))
            }
            _ => Err(Error::expected_one_of(choices)),
        })
    }

    /// Serde would also fill a table's keys from a list, by their order in the source code.
    fn deserialize_struct<V: Visitor<'a>>(
        self,
        _: &'static str,
        _: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let message =
            "expected one table and not a list; write its name in single brackets, not in [[ ]]";
        match self {
            Self::Item(DeValue::Array(_), _) => self.place(Err(de::Error::custom(message))),
            _ => self.deserialize_any(visitor),
        }
    }

    fn deserialize_option<V: Visitor<'a>>(self, visitor: V) -> Result<V::Value, Error> {
        self.place(visitor.visit_some(self))
    }

    fn deserialize_newtype_struct<V: Visitor<'a>>(
        self,
        _: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.place(visitor.visit_newtype_struct(self))
    }

    also_in_quotes!(visit_bool: deserialize_bool);
    also_in_quotes!(visit_u64: deserialize_u8 deserialize_u16 deserialize_u32 deserialize_u64);
    also_in_quotes!(visit_i64: deserialize_i8 deserialize_i16 deserialize_i32 deserialize_i64);
    also_in_quotes!(visit_f64: deserialize_f32 deserialize_f64);

    serde::forward_to_deserialize_any! {
        <V: Visitor<'a>>
        char bytes byte_buf unit unit_struct tuple tuple_struct map identifier ignored_any
    }
}

impl<'a> IntoDeserializer<'a, Error> for Value<'a> {
    type Deserializer = Self;

    fn into_deserializer(self) -> Self {
        self
    }
}
