//! Why a request has failed.

use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use hawser::runtime::batches::Failure;
use hawser::{Error, HandoverError};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Problem {
    pub error: Code,
    /// For people.
    pub message: String,
}

/// For programs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    BadRequest,
    Forbidden,
    NotFound,
    MethodNotAllowed,
    Timeout,
    TooLarge,
    PreconditionRequired,
    NotFree,
    NotWaiting,
    NotHeard,
    Overtaken,
    InProgress,
    NotInControl,
    NotConnected,
    TooOld,
    NotReloaded,
    /// The command may have had its effect.
    Unconfirmed,
    #[serde(other)]
    Unavailable,
}

impl Problem {
    pub fn new(error: Code, message: impl Into<String>) -> Self {
        Self { error, message: message.into() }
    }

    pub fn stuck() -> Self {
        Self::new(Code::Unavailable, "a worker is not answering")
    }

    pub fn to_json(&self) -> String {
        serde_json::to_string(self).expect("it has no map")
    }
}

impl Failure for Problem {
    fn may_have_acted(&self) -> bool {
        matches!(self.error, Code::Unconfirmed | Code::Unavailable)
    }
}

impl Code {
    pub fn status(self) -> StatusCode {
        match self {
            Self::BadRequest => StatusCode::BAD_REQUEST,
            Self::Forbidden => StatusCode::FORBIDDEN,
            Self::NotFound => StatusCode::NOT_FOUND,
            Self::MethodNotAllowed => StatusCode::METHOD_NOT_ALLOWED,
            Self::Timeout => StatusCode::REQUEST_TIMEOUT,
            Self::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Self::PreconditionRequired => StatusCode::PRECONDITION_REQUIRED,
            Self::NotFree
            | Self::NotWaiting
            | Self::NotHeard
            | Self::Overtaken
            | Self::InProgress
            | Self::NotInControl
            | Self::NotConnected
            | Self::TooOld => StatusCode::CONFLICT,
            Self::NotReloaded => StatusCode::UNPROCESSABLE_ENTITY,
            Self::Unconfirmed => StatusCode::GATEWAY_TIMEOUT,
            Self::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        }
    }
}

impl From<Error> for Problem {
    fn from(error: Error) -> Self {
        let code = match &error {
            Error::NoPeer(_) => Code::NotFound,
            Error::Handover { cause, .. } => match cause {
                HandoverError::NotAConsole => Code::NotFound,
                HandoverError::InProgress => Code::InProgress,
                HandoverError::NotInControl => Code::NotInControl,
                HandoverError::Overtaken => Code::Overtaken,
                HandoverError::NotHeard => Code::NotHeard,
                HandoverError::Stale => Code::TooOld,
                _ => Code::Unconfirmed,
            },
            _ => Code::Unavailable,
        };
        Self::new(code, error.to_string())
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let headers = [
            (header::CONTENT_TYPE, "application/json"),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        ];
        (self.error.status(), headers, self.to_json()).into_response()
    }
}
