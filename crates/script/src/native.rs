//! The functions that the host provides to the modules in `js/`.

macro_rules! define_natives {
    ($($variant:ident = $name:literal,)*) => {
        /// The discriminant is the function id in [`crate::quickjs::Host::call_function`].
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Native {
            $($variant,)*
        }

        impl Native {
            /// Each function with its name, in the order of the ids.
            pub const ALL: &[(Self, &str)] = &[$((Self::$variant, $name),)*];
        }
    };
}

define_natives! {
    InvokeMethod = "invokeMethod",
    DescribeReference = "describeReference",
    AdoptInstance = "adoptInstance",
    MigratesBaseClasses = "migratesBaseClasses",
    Create = "create",
    Destroy = "destroy",
    GetRef = "getRef",
    ReplaceRef = "replaceRef",
    IsSameObject = "isSameObject",
    Facet = "facet",
    Revoke = "revoke",
    Send = "send",
    SendLater = "sendLater",
    CancelTimer = "cancelTimer",
    CreateJob = "createJob",
    AuthorizeJob = "authorizeJob",
    CountObjects = "countObjects",
    CreateInVat = "createInVat",
    ListObjects = "listObjects",
    ListVats = "listVats",
    MeasureValue = "measureValue",
    ResolveObject = "resolveObject",
    TryCall = "tryCall",
    GetRefStatus = "getRefStatus",
    IsHostObject = "isHostObject",
    NewCounter = "newCounter",
    CounterAdd = "counterAdd",
    CounterGet = "counterGet",
    CounterSet = "counterSet",
    NewMap = "newMap",
    MapGet = "mapGet",
    MapHas = "mapHas",
    MapSet = "mapSet",
    MapDelete = "mapDelete",
    MapGetSize = "mapGetSize",
    MapScan = "mapScan",
    NewList = "newList",
    ListAppend = "listAppend",
    ListGetLength = "listGetLength",
    ListSlice = "listSlice",
    RefuseConversion = "refuseConversion",
    StructuredClone = "structuredClone",
    MarkJsonText = "markJsonText",
    MarkParsedJson = "markParsedJson",
    GetTime = "getTime",
    GetRandom = "getRandom",
    HasConsole = "hasConsole",
    WriteConsole = "writeConsole",
    CollateText = "collateText",
    DecodeText = "decodeText",
    EncodeText = "encodeText",
    ParseUrl = "parseUrl",
    FreezePrivateMembers = "freezePrivateMembers",
    ListCapturedConstants = "listCapturedConstants",
    PinMapEntries = "pinMapEntries",
    RestoreMapEntry = "restoreMapEntry",
    UnfreezeObject = "unfreezeObject",
    AwaitAll = "awaitAll",
    AwaitCall = "awaitCall",
    AwaitValue = "awaitValue",
    IsPlainArray = "isPlainArray",
    Resume = "resume",
    RunScheduler = "runScheduler",
    SubmitCall = "submitCall",
}

impl Native {
    pub fn from_id(function_id: u16) -> Self {
        Self::ALL[usize::from(function_id)].0
    }

    /// Returns true if the function can return a promise.
    pub fn is_async(self) -> bool {
        use Native::*;
        matches!(self, InvokeMethod | Create | Facet | Revoke | CounterGet | CounterSet | ListAppend | ListGetLength)
            || matches!(self, MapGet | MapHas | MapGetSize | MapScan | ListSlice | GetRefStatus | CancelTimer)
            || matches!(self, CreateJob | CountObjects | CreateInVat | ListObjects)
    }
}
